#include "protocol/peer/hedges.h"

#include "protocol/kademlia/node_groups.h"

namespace holdfast::core {
namespace {

constexpr size_t kMostHedgedCalls = 4;
constexpr size_t kMostOvertaken = 16;
constexpr size_t kMostDeferred = 1024;
// Where nothing is answered, the fault is likely this rank's own.
constexpr uint32_t kMostWithoutAnswer = 4;
// An answer that takes longer has met a pause, which says nothing of later calls.
constexpr int kPatiencesOfQueue = 4;

}  // namespace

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

bool Hedges::take(uint64_t number) {
  std::erase_if(out_, [&](const Hedged& each) { return context_.now >= each.since + kHalfLife; });
  const bool is_first = std::ranges::find(out_, number, &Hedged::number) == out_.end();
  if (is_first ? since_answer_ > 0 || out_.size() == kMostHedgedCalls
               : since_answer_ == kMostWithoutAnswer) {
    if (deferred_.size() == kMostDeferred) deferred_.pop_front();
    deferred_.push_back(number);
    return false;
  }
  ++since_answer_;
  if (is_first) out_.push_back({number, context_.now});
  return true;
}

bool Hedges::are_rare() const {
  return (out_.size() < kMostHedgedCalls || context_.now >= out_.front().since + kHalfLife) &&
         context_.congestion.standing_queue(context_.now) == Duration{};
}

void Hedges::on_ended(uint64_t number) {
  std::erase_if(out_, [&](const Hedged& each) { return each.number == number; });
}

// A rank has more calls than rounds. Its benches should come before the hedges of others.
void Hedges::note_time(Duration took) {
  context_.call_patience.note(took);
  context_.round_patience.note(took * 2 / 3);
}

void Hedges::on_overtaken(uint64_t number, Time sent) {
  if (overtaken_.size() == kMostOvertaken) overtaken_.erase(overtaken_.begin());
  overtaken_.push_back({number, sent});
}

void Hedges::on_stray_answer(const ReturnPath& path) {
  const auto found = std::ranges::find(overtaken_, path.number, &Hedged::number);
  if (path.is_hedge || found == overtaken_.end()) return;
  const Duration took = context_.now - found->since;
  if (took < kPatiencesOfQueue * patience()) note_time(took);
  overtaken_.erase(found);
}

std::optional<uint64_t> Hedges::take_deferred() {
  if (deferred_.empty()) return std::nullopt;
  const uint64_t number = deferred_.front();
  deferred_.pop_front();
  return number;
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
