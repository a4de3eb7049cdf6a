#include "protocol/membership/detector/node_check.h"

#include "protocol/flow/timing.h"

namespace holdfast::core {
namespace {

constexpr size_t kMostSiblings = 7;  // Each costs a lasting link.

}  // namespace

Members siblings_of(const View& view, Rank rank, Rank asker) {
  const Layout& layout = view.layout();
  Members siblings;
  if (layout.node_of(rank) == layout.node_of(asker)) return siblings;
  const std::vector<Rank>& ranks = layout.ranks_of(layout.node_of(rank));
  const size_t place = std::ranges::find(ranks, rank) - ranks.begin();
  for (size_t steps = 1; steps < ranks.size() && siblings.size() < kMostSiblings; ++steps) {
    const Rank sibling = ranks[(place + steps) % ranks.size()];
    if (view.is_up(sibling)) siblings.push_back(view.member(sibling));
  }
  return siblings;
}

Time node_last_heard(const Context& context, Rank rank) {
  Time last = context.host.last_heard(context.view->member(rank));
  for (const Member sibling : siblings_of(*context.view, rank, context.self.rank)) {
    last = std::max(last, context.host.last_heard(sibling));
  }
  return last;
}

NodeCheck::NodeCheck(const Context& context, Rank suspect)
    : probed_(siblings_of(*context.view, suspect, context.self.rank)),
      awaited_(probed_),
      began_(context.now) {
  for (const Member sibling : probed_) {
    context.send(sibling, Probe{stamp_of(began_)});
    const LinkState link = context.host.link_to(sibling);
    if (link == LinkState::kOpen) ++over_open_links_;
    if (link == LinkState::kNone) all_left_ = false;
  }
}

bool NodeCheck::on_heard(Member from) {
  if (first_heard_ || std::ranges::count(probed_, from) == 0) return false;
  first_heard_ = from;
  return true;
}

void NodeCheck::on_link_lost(Member peer) {
  const auto found = std::ranges::find(awaited_, peer);
  if (found != awaited_.end()) awaited_.erase(found);
}

}  // namespace holdfast::core
