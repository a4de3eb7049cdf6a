#include "protocol/membership/detector/lasting_links.h"

#include <absl/container/flat_hash_set.h>

#include "protocol/flow/transport.h"
#include "protocol/membership/detector/co_watcher.h"
#include "protocol/membership/detector/node_check.h"
#include "protocol/membership/detector/witness.h"
#include "protocol/membership/view/spokesmen.h"

namespace holdfast::core {
namespace {

constexpr size_t kDialsAtOnce = 2;
constexpr Duration kPromptDial = milliseconds(30);
constexpr int kRestPerDelay = 4;
// Some may lead to ranks that have failed, or that this one cannot reach.
constexpr Duration kLongestDelayOfReturn = seconds(2);
// Where dials meet a queue. Below kExpectedBack, so that a rank which was not away keeps its
// places.
constexpr Duration kLongestPacedReturn = seconds(25);
// Far enough to cover the next ranks that this one would watch or ask, if its neighbours failed.
constexpr uint32_t kRingReach = 3;

}  // namespace

void LastingLinks::on_view() {
  const View& view = *context_.view;
  const RankState& own = view.state(context_.self.rank);
  if (std::exchange(since_, own.since) != own.since) {
    review_at_ = context_.now;
    return_by_ =
        own.standing == Standing::kSilent ? context_.now + kLongestDelayOfReturn : Time::min();
    paced_until_ = Time::min();
  } else if (review_at_ == kNever) {
    // A failover goes first, and a rank that returns opens its own links, or all would call on it.
    const Duration spread(context_.random() % kLongestWaitForLink.count());
    if (view.is_up(context_.self)) review_at_ = context_.now + kLongestWaitForLink + spread;
  }
  // A range keeps a suspended holder on its list only if it cannot serve without it.
  if (delays_return() && !view.ranges_of(context_.self).empty())
    return_by_ = paced_until_ = Time::min();
}

void LastingLinks::pace_return() {
  if (!is_hurried()) return;
  context_.count("return_paced");
  const Duration half = kLongestPacedReturn / 2;
  paced_until_ = context_.now + half + Duration(context_.random() % half.count());
}

bool LastingLinks::on_probe_answer(Member from) {
  const auto dial = std::ranges::find(dials_, from, &Dial::peer);
  if (dial == dials_.end()) return false;
  // A slow dial has met a queue, in which calls wait too. They go first.
  const Duration queued = context_.now - dial->began - kPromptDial;
  if (!dial->was_open && queued > 2 * kMostQueueDelay) pace_return();
  if (queued > Duration::zero() && !is_hurried()) {
    rest_until_ = context_.now + kRestPerDelay * queued;
  }
  dials_.erase(dial);
  return true;
}

void LastingLinks::on_link_lost(Member peer, LinkLoss loss) {
  const auto dial = std::ranges::find(dials_, peer, &Dial::peer);
  if (dial == dials_.end()) return;
  // The other end had dropped that connection, and the probe has found it out.
  if (dial->was_open && loss != LinkLoss::kRefused) left_.push_back(peer.rank);
  dials_.erase(dial);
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
    add(co_watchers_of(view, self, who.rank));
  }
  for (const Member who : watchers_of(view, self)) add(first_witnesses(view, who.rank, self));
  sort_from(0);
  const size_t for_detector = ranks.size();
  std::ranges::copy(listeners_of(view, self), std::back_inserter(ranks));
  // Any holder may become the primary.
  for (const RangeId range : view.ranges_of(context_.self)) {
    add(view.range(range).list());
    add(view.range(range).roster.notaries);
  }
  if (view.codes_blocks()) {
    std::ranges::copy(view.layout().crew_of({self.value}), std::back_inserter(ranks));
  }
  std::ranges::copy(router_.neighbours(), std::back_inserter(ranks));
  sort_from(for_detector);
  absl::flat_hash_set<uint32_t> seen;
  std::erase_if(ranks, [&](Rank rank) { return rank == self || !seen.insert(rank.value).second; });
  // More would only be closed again.
  ranks.resize(std::min<size_t>(ranks.size(), context_.settings.link_budget));
  // A suspended rank does not wait for these, as no call needs them.
  for (const Rank rank : router_.walk_routes().links()) {
    if (view.is_up(self) && seen.insert(rank.value).second) ranks.push_back(rank);
  }
  std::ranges::reverse(ranks);
  return ranks;
}

Time LastingLinks::tick() {
  const View& view = *context_.view;
  const Time now = context_.now;
  if (now >= review_at_) {
    review_at_ = kNever;
    left_ = !view.is_dead(context_.self) ? wanted() : std::vector<Rank>{};
  }
  const auto is_lost = [&](const Dial& dial) { return now >= dial.began + kConnectTimeout; };
  // In the longest queues no dial is answered in time.
  const auto is_stuck = [&](const Dial& dial) { return is_lost(dial) && !dial.was_open; };
  if (context_.congestion.is_heavy(now) && std::ranges::any_of(dials_, is_stuck)) pace_return();
  if (std::erase_if(dials_, is_lost) > 0) rest_until_ = now + kRestPerDelay * kConnectTimeout;
  const Time next = std::min({review_at_, now < return_by_ ? return_by_ : kNever,
                              now < paced_until_ ? paced_until_ : kNever});
  if (now < rest_until_ && !is_hurried()) return std::min(rest_until_, next);
  for (; !left_.empty() && dials_.size() < kDialsAtOnce; left_.pop_back()) {
    const Member peer = view.member(left_.back());
    const bool is_open = context_.is_linked(peer.rank);
    if (!view.is_up(peer) || (is_open && view.is_up(context_.self))) continue;
    context_.send(peer, Probe{stamp_of(now)});
    dials_.push_back({peer, now, is_open});
  }
  if (dials_.empty()) return_by_ = paced_until_ = Time::min();
  return dials_.empty() ? review_at_ : std::min(next, dials_.front().began + kConnectTimeout);
}

}  // namespace holdfast::core
