#include "protocol/membership/lifecycle/roll_call.h"

#include "protocol/flow/timing.h"
#include "protocol/membership/lifecycle/strangers.h"
#include "protocol/membership/view/seating.h"

namespace holdfast::core {
namespace {

constexpr Duration kFirstRoundAfter = milliseconds(500);
constexpr Duration kRound = seconds(1);
constexpr Duration kReadPoll = milliseconds(50);
constexpr Duration kTimeForThinRanksToMove = seconds(3);
constexpr size_t kMostStrangersAsked = 16;

}  // namespace

void RollCall::on_finished() { due_ = std::min(due_, context_.now + kFirstRoundAfter); }

void RollCall::on_roll(Member from, Epoch epoch) {
  if (epoch < context_.view->epoch()) return context_.send(from, Nudge{});
  if (context_.now < held_until_) return;
  if (std::exchange(roll_of_, epoch) != epoch && due_ != kNever) due_ = context_.now;
}

void RollCall::hold() {
  held_until_ = context_.now + context_.settings.call_deadline;
  roll_of_ = complete_in_ = std::nullopt;
  council_gone_at_ = kNever;
}

bool RollCall::council_is_gone() const {
  const std::vector<Member>& seats = context_.view->council();
  const auto left = std::ranges::count_if(
      seats, [&](Member seat) { return seat == context_.self || !context_.has_exited(seat); });
  return static_cast<size_t>(left) < majority_of(seats.size());
}

bool RollCall::can_skip(Rank rank) const {
  const View& view = *context_.view;
  const RankState& state = view.state(rank);
  return (state.finished && !view.is_up(rank)) || state.is_drained_out() ||
         context_.has_exited(view.member(rank));
}

bool RollCall::is_first() const {
  const Ring& ring = context_.view->ring();
  const Rank self = context_.self.rank;
  for (uint32_t steps = 1; steps <= ring.position(self); ++steps) {
    if (!can_skip(ring.before(self, steps))) return false;
  }
  return true;
}

// Those of the storers that have just exited are on their way to others.
bool RollCall::awaits_thin_ranks() {
  if (!context_.view->numbering().has_thin_ranks()) return false;
  council_gone_at_ = std::min(council_gone_at_, context_.now);
  return context_.now < council_gone_at_ + kTimeForThinRanksToMove ||
         context_.host.hosts_working_ranks();
}

void RollCall::pass_on() {
  const Ring& ring = context_.view->ring();
  const Rank self = context_.self.rank;
  context_.count("roll_called");
  for (uint32_t steps = 1; ring.position(self) + steps < context_.layout().size(); ++steps) {
    if (const Rank next = ring.after(self, steps); !can_skip(next)) {
      return context_.send(next, Roll{});
    }
  }
  if (complete_in_) return;
  complete_in_ = context_.view->epoch();
  context_.host.read_restarts();
}

void RollCall::check_restarts() {
  const View& view = *context_.view;
  std::optional<std::vector<Restart>> unknown = context_.host.restarts_read();
  if (!unknown || std::exchange(complete_in_, std::nullopt) != view.epoch()) return;
  std::erase_if(*unknown, [&](const Restart& each) {
    const auto [rank, incarnation] = each.member;
    return rank.value >= view.layout().size() || incarnation < view.next_incarnation(rank) ||
           context_.host.has_exited(each.member, each.address, each.listener);
  });
  done_in_ = unknown->empty() ? std::optional(view.epoch()) : std::nullopt;
  if (!done_in_) context_.count("roll_stopped_by_restart");
  std::ranges::shuffle(*unknown, context_.random);
  unknown->resize(std::min(unknown->size(), kMostStrangersAsked));
  for (const Restart& each : *unknown) {
    if (each.address != Address{}) ask_stranger(context_, each.member, each.address);
  }
}

// The roll is passed on again in every round, as the next rank may have exited with it.
Time RollCall::tick() {
  if (context_.now >= due_) {
    if (context_.now >= held_until_ && council_is_gone() && !awaits_thin_ranks() &&
        (roll_of_ == context_.view->epoch() || is_first())) {
      pass_on();
    }
    due_ = context_.now + kRound;
  }
  if (complete_in_) check_restarts();
  return complete_in_ ? context_.now + kReadPoll : due_;
}

}  // namespace holdfast::core
