#include "peer/node_turns.h"

#include <cmath>

#include "storage/board.h"

namespace holdfast::core {
namespace {

// After so long, a try that fails is the last of its turn. Its block may be stuck.
constexpr Duration kLongestTurn = 2 * kCallDeadline;
constexpr Duration kLongestTurnOfScatter = kExpectedBack / 2;
constexpr Duration kLongestWaitForRepeat = kCallDeadline * 3 / 4;
constexpr Duration kPlaceLapses = kHoldUp / 2;
constexpr Duration kTurnPollPeriod = milliseconds(20);
// A caller waits so often for a processor while it hears of a failure, and copies its block again.
constexpr int kWakeUpsOfRepeat = 8;
constexpr uint64_t kHasTurn = uint64_t{1} << 63;  // In a place on a board.

}  // namespace

Duration NodeTurns::time_to_return() const {
  return std::min(kPlaceLapses + kWakeUpsOfRepeat * context_.lateness.when_busy(context_.now),
                  kLongestWaitForRepeat);
}

// The board has room for one place, so it shows the foremost that is in use.
void NodeTurns::post() const {
  Board* board = context_.host.own_board();
  if (board == nullptr) return;
  const Time now = context_.now;
  Time runs_until = blocks_ > 0 ? last_begun_ + kPromisedBound : Time::min();
  Time waits_until = now;
  uint64_t place = std::max(claims_[kReads].place, claims_[kWrites].place);
  for (const Claim& claim : claims_) {
    runs_until = std::max(runs_until, claim.kept_until);
    waits_until = std::max(waits_until, claim.waits_until);
    const bool is_in_use =
        now < std::max(claim.waits_until, claim.kept_until) ||
        (claim.turn_began != kNever && now < claim.turn_began + kLongestTurnOfScatter);
    if (is_in_use) place = std::min(place, claim.place);
  }
  board->post_turn(
      {place | (now < runs_until ? kHasTurn : 0), stamp_of(std::max(runs_until, waits_until))});
}

// All ranks may go at once while a wake-up is harmless, half of them at twice that, and so on.
int64_t NodeTurns::turns_before(const Claim& claim) const {
  if (!context_.lateness.is_short_of_processors(context_.now)) return 0;
  // Each rank judges the shortage for itself, so later ones could keep passing this one.
  const bool yields_to_later = context_.now - kLongestTurn < claim.waits_from;
  const Rank self = context_.self.rank;
  const std::vector<Rank>& ranks = context_.layout().ranks_of(context_.layout().node_of(self));
  const auto ahead = std::ranges::count_if(ranks, [&](Rank rank) {
    const Board* board =
        rank != self ? context_.host.board_of(context_.view->member(rank)) : nullptr;
    if (board == nullptr) return false;
    const Board::Turn turn = board->turn();
    const Duration left = time_of(turn.until) - context_.now;
    // A mate in another time namespace may seem to be far in the future.
    if (left <= Duration{} || left >= 2 * kPromisedBound) return false;
    return std::pair(turn.place & ~kHasTurn, rank) < std::pair(claim.place, self) ||
           ((turn.place & kHasTurn) != 0 && yields_to_later);
  });
  const double share = std::chrono::duration<double>(Lateness::kHarmless) /
                       context_.lateness.when_busy(context_.now);
  return ahead / static_cast<int64_t>(std::ceil(static_cast<double>(ranks.size()) * share));
}

// A rank that is far back asks seldom, as each wake-up takes from the time that is short.
Time NodeTurns::ready_at(Use use) {
  const Time now = context_.now;
  Claim& claim = claims_[use];
  // A repeat that was slow to come has been copied by now, and its earlier pieces are still kept.
  if (now - kResumeWithin < claim.kept_until) return Time::min();
  if (now == claim.refused_at) return claim.ask_at;
  if (now - kResumeWithin >= claim.waits_until) claim.waits_from = now;
  const int64_t turns = turns_before(claim);
  if (turns == 0) return Time::min();
  claim.refused_at = now;
  claim.ask_at = now + std::min(turns * turns * kTurnPollPeriod, kPlaceLapses);
  claim.waits_until = claim.ask_at + time_to_return();
  post();
  return claim.ask_at;
}

void NodeTurns::on_begun(Use use) {
  Claim& claim = claims_[use];
  if (std::exchange(claim.refused_at, Time::min()) != Time::min()) {
    context_.count("block_awaited_turn");
  }
  if (blocks_ == 0 && context_.now - kResumeWithin >= claim.kept_until) claim.turn_began = kNever;
  claim.waits_until = claim.kept_until = Time::min();
  claim.turn_began = std::min(claim.turn_began, context_.now);
  if (use == kWrites) awaits_turn_for_repeat_ = false;
  ++blocks_;
  last_begun_ = context_.now;
  post();
}

void NodeTurns::on_served(Use use) {
  claims_[use].turn_began = kNever;
  claims_[use].is_scattering = false;
  claims_[use].place = stamp_of(context_.now) + 1;
}

void NodeTurns::on_ended(Use use) {
  --blocks_;
  Claim& claim = claims_[use];
  const Duration longest = claim.is_scattering ? kLongestTurnOfScatter : kLongestTurn;
  if (context_.now - longest >= claim.turn_began) on_served(use);
  if (claim.turn_began != kNever) {
    claim.kept_until = context_.now + time_to_return();
    awaits_turn_for_repeat_ |=
        use == kWrites && context_.lateness.is_short_of_processors(context_.now);
  }
  post();
}

void NodeTurns::on_put_withdrawn() {
  if (context_.now < claims_[kWrites].waits_until) awaits_turn_for_repeat_ = true;
}

// While the last try's scatter goes on, a repeat would only cost another copy of its block.
Time NodeTurns::tick() {
  if (!awaits_turn_for_repeat_) return kNever;
  if (const Time ask_at = ready_at(kWrites); ask_at > context_.now) return ask_at;
  Claim& claim = claims_[kWrites];
  awaits_turn_for_repeat_ = context_.has_unfinished_scatter && claim.turn_began != kNever &&
                            context_.now - kLongestTurnOfScatter < claim.turn_began;
  claim.is_scattering |= awaits_turn_for_repeat_;
  claim.waits_until = Time::min();
  claim.kept_until = context_.now + time_to_return();
  post();
  return awaits_turn_for_repeat_ ? context_.now + kPlaceLapses / 2 : kNever;
}

}  // namespace holdfast::core
