#include "membership/detector/lasting_links.h"

#include "flow/transport.h"
#include "membership/detector/node_check.h"
#include "membership/detector/witness.h"

namespace holdfast::core {
namespace {

constexpr size_t kDialsAtOnce = 2;
// Far enough to cover the next ranks that this one would watch or ask, if its neighbours failed.
constexpr uint32_t kRingReach = 3;

}  // namespace

void LastingLinks::on_view() {
  const RankState& own = context_.view->state(context_.self.rank);
  if (own.standing == Standing::kUp && std::exchange(up_since_, own.since) != own.since) {
    review_at_ = context_.now;
  } else if (review_at_ == kNever) {
    // A failover goes first, and a rank that returns opens its own links, or all would call on it.
    const Duration spread(context_.random() % kLongestWaitForLink.count());
    review_at_ = context_.now + kLongestWaitForLink + spread;
  }
}

bool LastingLinks::on_probe_answer(Member from) {
  return std::erase_if(dials_, [&](const Dial& dial) { return dial.peer == from; }) > 0;
}

std::vector<Rank> LastingLinks::wanted() const {
  const View& view = *context_.view;
  const Ring& ring = view.ring();
  const Rank self = context_.self.rank;
  const uint32_t size = view.layout().size();
  std::vector<Rank> ranks;
  const auto add = [&](const Members& members) {
    for (const Member who : members) ranks.push_back(who.rank);
  };
  // Both ends want most links. Each begins with the ranks ahead of it, so that few dials cross.
  const auto sort_from = [&](size_t first) {
    std::ranges::sort(std::span(ranks).subspan(first), {},
                      [&](Rank rank) { return ring.steps(self, rank); });
  };
  for (const auto step : {&Ring::after, &Ring::before}) {
    for (uint32_t steps = 1, found = 0; steps < size && found < kRingReach; ++steps) {
      if (!view.is_up((ring.*step)(self, steps))) continue;
      ranks.push_back((ring.*step)(self, steps));
      ++found;
    }
  }
  for (const Member who : watched_by(view, self)) {
    add(first_witnesses(view, self, who.rank));
    add(siblings_of(view, who.rank, self));
  }
  for (const Member who : watchers_of(view, self)) add(first_witnesses(view, who.rank, self));
  sort_from(0);
  const size_t for_detector = ranks.size();
  // Any holder may become the primary.
  for (const RangeId range : view.ranges_of(context_.self)) add(view.range(range).holders);
  std::ranges::copy(router_.neighbours(), std::back_inserter(ranks));
  sort_from(for_detector);
  // More would only be closed again.
  ranks.resize(std::min<size_t>(ranks.size(), context_.settings.link_budget));
  std::ranges::reverse(ranks);
  return ranks;
}

Time LastingLinks::tick() {
  const View& view = *context_.view;
  const Time now = context_.now;
  if (now >= review_at_) {
    review_at_ = kNever;
    left_ = view.is_up(context_.self) ? wanted() : std::vector<Rank>{};
  }
  std::erase_if(dials_, [&](const Dial& dial) { return now >= dial.began + kConnectTimeout; });
  for (; !left_.empty() && dials_.size() < kDialsAtOnce; left_.pop_back()) {
    const Member peer = view.member(left_.back());
    if (peer == context_.self || !view.is_up(peer) || context_.is_linked(peer.rank) ||
        std::ranges::count(dials_, peer, &Dial::peer) > 0) {
      continue;
    }
    context_.send(peer, Probe{stamp_of(now)});
    dials_.push_back({peer, now});
  }
  return left_.empty() ? review_at_ : std::min(review_at_, dials_.front().began + kConnectTimeout);
}

}  // namespace holdfast::core
