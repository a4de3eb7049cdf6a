#include "membership/detector/node_death_check.h"

#include "flow/timing.h"

namespace holdfast::core {
namespace {

// Each probe may need a new link, and a seat has other work when many nodes fail.
constexpr size_t kMaxChecks = 4;
constexpr size_t kMaxProbed = 8;
// One dead rank is no more than a crash, and must not cost its neighbours their places.
constexpr size_t kDeathsOfAKilledNode = 2;
constexpr Duration kKilledNodeWait = milliseconds(15);

}  // namespace

NodeId NodeDeathCheck::node_of(const Check& check) const {
  return context_.layout().node_of(*check.dead.begin());
}

Members NodeDeathCheck::remaining(const Check& check) const {
  const View& view = *context_.view;
  Members members;
  for (const Rank rank : view.layout().ranks_of(node_of(check))) {
    if (view.is_up(rank) && view.state(rank).since <= check.epoch && !check.dead.contains(rank)) {
      members.push_back(view.member(rank));
    }
  }
  return members;
}

void NodeDeathCheck::on_dead(Member dead) {
  const View& view = *context_.view;
  const NodeId node = view.layout().node_of(dead.rank);
  if (!view.is_up(dead) || node == view.layout().node_of(context_.self.rank)) return;
  const auto known =
      std::ranges::find(checks_, node, [&](const Check& check) { return node_of(check); });
  if (known != checks_.end()) {
    known->dead.insert(dead.rank);
    return;
  }
  Check check{view.epoch(), context_.now, {dead.rank}};
  Members neighbours = remaining(check);
  if (checks_.size() == kMaxChecks || neighbours.size() < kDeathsOfAKilledNode) return;
  neighbours.resize(std::min(neighbours.size(), kMaxProbed));
  for (const Member who : neighbours) context_.send(who, Probe{stamp_of(context_.now)});
  checks_.push_back(std::move(check));
}

void NodeDeathCheck::on_probe_answer(Member from, Time sent) {
  std::erase_if(checks_, [&](const Check& check) {
    return node_of(check) == context_.layout().node_of(from.rank) && sent >= check.began;
  });
}

Time NodeDeathCheck::tick(std::vector<Accusation>& accusations) {
  const Time now = context_.now;
  Time next = kNever;
  std::erase_if(checks_, [&](const Check& check) {
    const bool killed = check.dead.size() >= kDeathsOfAKilledNode;
    const Time ends = check.began + timeouts_.stretch(killed ? kKilledNodeWait : kWitnessWait);
    if (now < ends) {
      next = std::min(next, ends);
      return false;
    }
    for (const Member who : killed ? remaining(check) : Members{}) {
      context_.count("accused_with_its_node");
      accusations.push_back({who, false, context_.self, check.epoch});
    }
    return true;
  });
  return next;
}

}  // namespace holdfast::core
