#include "peer/node_turns.h"

#include <cmath>

#include "storage/board.h"

namespace holdfast::core {
namespace {

// All ranks may go at once while a wake-up takes no longer, half of them at twice that, and so on.
constexpr std::chrono::duration<double> kHarmlessLateness = milliseconds(4);
// A rank that is stopped, or whose block is stuck, holds up its mates for no longer.
constexpr Duration kLongestTurn = kCallDeadline * 3 / 4;
constexpr Duration kPlaceLapses = kHoldUp / 2;
constexpr Duration kTurnPollPeriod = milliseconds(20);
constexpr uint32_t kTriesFromOnePlace = 3;
constexpr uint64_t kPlaceOfRunning = 0;

}  // namespace

void NodeTurns::post(uint64_t place, Time until) const {
  if (Board* board = context_.host.own_board()) board->post_turn({place, stamp_of(until)});
}

bool NodeTurns::must_wait() const {
  const Duration lateness = context_.lateness.when_busy(context_.now);
  if (lateness <= kHarmlessLateness) return false;
  const Rank self = context_.self.rank;
  const std::vector<Rank>& ranks = context_.layout().ranks_of(context_.layout().node_of(self));
  const auto ahead = std::ranges::count_if(ranks, [&](Rank rank) {
    const Board* board =
        rank != self ? context_.host.board_of(context_.view->member(rank)) : nullptr;
    if (board == nullptr) return false;
    const Board::Turn turn = board->turn();
    const Duration left = time_of(turn.until) - context_.now;
    // A mate in another time namespace may seem to be far in the future.
    return left > Duration{} && left < 2 * kLongestTurn &&
           std::pair(turn.place, rank) < std::pair(place_, self);
  });
  const double turns =
      std::ceil(static_cast<double>(ranks.size()) * (kHarmlessLateness / lateness));
  return static_cast<double>(ahead) >= turns;
}

Time NodeTurns::ready_at() {
  const Time now = context_.now;
  if (now != refused_at_) {
    if (!must_wait()) return Time::min();
    refused_at_ = now;
    if (blocks_ == 0) post(place_, now + kPlaceLapses);
  }
  return now + kTurnPollPeriod;
}

void NodeTurns::on_begun() {
  if (std::exchange(refused_at_, Time::min()) != Time::min()) context_.count("block_awaited_turn");
  if (++tries_ == kTriesFromOnePlace) on_served();
  ++blocks_;
  post(kPlaceOfRunning, context_.now + kLongestTurn);
}

void NodeTurns::on_served() {
  tries_ = 0;
  place_ = stamp_of(context_.now) + 1;
}

void NodeTurns::on_ended() {
  if (--blocks_ == 0) post(kPlaceOfRunning, {});
}

}  // namespace holdfast::core
