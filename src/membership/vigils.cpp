#include "membership/vigils.h"

#include "membership/timing.h"

namespace holdfast::core {
namespace {

// Each probe may need a new link, and a seat has other work when many nodes fail.
constexpr size_t kMaxVigils = 4;
constexpr size_t kMaxProbed = 8;
// One dead rank is no more than a crash, and must not cost its neighbours their places.
constexpr size_t kDeathsOfAKilledNode = 2;
constexpr Duration kVigilWait = milliseconds(15);

}  // namespace

NodeId Vigils::node_of(const Vigil& vigil) const {
  return context_.layout().node_of(*vigil.dead.begin());
}

Members Vigils::remaining(const Vigil& vigil) const {
  const View& view = *context_.view;
  Members members;
  for (const Rank rank : view.layout().ranks_of(node_of(vigil))) {
    if (view.is_up(rank) && view.state(rank).since <= vigil.epoch && !vigil.dead.contains(rank)) {
      members.push_back(view.member(rank));
    }
  }
  return members;
}

void Vigils::on_dead(Member dead) {
  const View& view = *context_.view;
  const NodeId node = view.layout().node_of(dead.rank);
  if (!view.is_up(dead) || node == view.layout().node_of(context_.self.rank)) return;
  const auto known =
      std::ranges::find(vigils_, node, [&](const Vigil& vigil) { return node_of(vigil); });
  if (known != vigils_.end()) {
    known->dead.insert(dead.rank);
    return;
  }
  Vigil vigil{view.epoch(), context_.now, {dead.rank}};
  Members neighbours = remaining(vigil);
  if (vigils_.size() == kMaxVigils || neighbours.size() < kDeathsOfAKilledNode) return;
  neighbours.resize(std::min(neighbours.size(), kMaxProbed));
  for (const Member who : neighbours) context_.send(who, Probe{stamp_of(context_.now)});
  vigils_.push_back(std::move(vigil));
}

void Vigils::on_probe_answer(Member from, Time sent) {
  std::erase_if(vigils_, [&](const Vigil& vigil) {
    return node_of(vigil) == context_.layout().node_of(from.rank) && sent >= vigil.began;
  });
}

Time Vigils::tick(std::vector<Accusation>& accusations) {
  const Time now = context_.now;
  Time next = kNever;
  std::erase_if(vigils_, [&](const Vigil& vigil) {
    const bool killed = vigil.dead.size() >= kDeathsOfAKilledNode;
    const Time ends = vigil.began + patience_.stretch(killed ? kVigilWait : kWitnessWait);
    if (now < ends) {
      next = std::min(next, ends);
      return false;
    }
    for (const Member who : killed ? remaining(vigil) : Members{}) {
      context_.count("accused_with_its_node");
      accusations.push_back({who, false, context_.self, vigil.epoch});
    }
    return true;
  });
  return next;
}

}  // namespace holdfast::core
