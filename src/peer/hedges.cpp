#include "peer/hedges.h"

#include "kademlia/node_groups.h"

namespace holdfast::core {

// Where even the quickest of the last answers was slow, a slow call is no outlier.
Duration Hedges::patience() const {
  return std::max(patience_.limit(), 3 * std::ranges::min(last_answers_));
}

Time Hedges::watch_for(uint64_t number, Duration span) {
  watched_.emplace(context_.now + span, number);
  return context_.now + span;
}

// A hedge may meet the same late node. It gets less time, as it need only reach its follower.
Time Hedges::watch(uint64_t number, uint32_t earlier_hedges, bool is_heavy) {
  const Duration first = (is_heavy ? 3 : 1) * patience();
  return watch_for(number, earlier_hedges == 0 ? first : first * (6 + earlier_hedges) / 8);
}

Time Hedges::watch_taken(uint64_t number, uint32_t hedges) {
  return watch_for(number, patience() * (2 + hedges));
}

// A hedged call shows only that it was late. Its time is that of the hedge's way.
void Hedges::on_answer(Duration took, bool was_hedged) {
  patience_.note(was_hedged ? std::min(took, patience_.limit()) : took);
  context_.queues.note(took, context_.now);
  // A hedge that did not help has only added to a queue.
  if (was_hedged && took > kPatiencesOfHelp * patience()) {
    credit_ -= std::min(credit_, 4 * kCreditPerHedge);
  }
  if (!was_hedged) last_answers_[answers_++ % last_answers_.size()] = took;
}

void Hedges::earn() {
  credit_ = std::min(credit_ + kCreditPerAnswer, kMostCredit);
  since_answer_ = 0;
}

bool Hedges::take(size_t bytes) {
  const size_t cost =
      std::min<size_t>(kCreditPerHedge * (1 + bytes / kPacketBytes), kMostCredit / 2);
  if (credit_ < cost || since_answer_ == kMostWithoutAnswer ||
      context_.queues.stand(context_.now) || patience_.shows_overload(context_.least_round_trip)) {
    return false;
  }
  ++since_answer_;
  credit_ -= cost;
  return true;
}

// The holder at this rank's own seat is the nearest. Each further hedge takes the next one.
Hedges::Way Hedges::way_after(Way last, RangeId range, bool is_first) const {
  const Layout& layout = context_.layout();
  const NodeGroups& groups = layout.node_groups();
  const Members& holders = context_.view->range(range).holders;
  const auto seat_of = [&](Rank rank) { return groups.position_of(rank).seat; };
  const auto last_place =
      static_cast<size_t>(std::ranges::find(holders, last.target, &Member::rank) - holders.begin());
  const auto follower = [&](size_t step) {
    return holders[1 + (last_place + step) % (holders.size() - 1)].rank;
  };
  std::optional<Rank> target;
  for (size_t step = 0; step + 1 < holders.size(); ++step) {
    const Rank rank = follower(step);
    if (rank == last.target || layout.node_of(rank) == layout.node_of(last.first_hop)) continue;
    if (!target || (is_first && seat_of(rank) == seat_of(context_.self.rank))) target = rank;
  }
  const Rank chosen = target.value_or(follower(0));
  return {chosen, hop_by_seat(context_, router_, chosen)};
}

Rank hop_by_seat(const Context& context, const Router& router, Rank target) {
  if (target == context.self.rank || context.is_linked(target)) return target;
  const NodeGroups& groups = context.layout().node_groups();
  const NodeGroups::Position own = groups.position_of(context.self.rank);
  const NodeGroups::Position other = groups.position_of(target);
  const Rank hop =
      groups.rank_at({own.seat == other.seat ? other.group : own.group, other.seat, own.plane});
  const bool is_open =
      hop != context.self.rank && context.view->is_up(hop) && context.is_linked(hop);
  return is_open ? hop : router.next_hop(target);
}

}  // namespace holdfast::core
