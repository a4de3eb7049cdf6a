// How the origin keeps up a wait once it has heard "not yet". See WaitChecks.
#include "protocol/peer/origin.h"

namespace holdfast::core {

void Origin::on_not_yet(uint64_t number, Pending& pending) {
  const Time deadline = pending.began + pending.call.timeout;
  if (context_.now >= deadline) return finish(number, {Status::kTimeout});
  // Two attempts at a check may both be answered.
  if (pending.is_held() || pending.state == State::kStreaming) return;
  if (pending.state == State::kQueued) gate_.withdraw(demand_of(number, pending));
  leave_line(pending);
  pending.deadline = deadline;
  due_at_ = std::min(due_at_, deadline);
  pending.heard_not_yet = context_.now;
  pending.hold = checks_.hold(context_.now - pending.began, deadline - context_.now);
  pending.watch = Watch::kHeld;
  pending.permit = {.credit = checks_.credit()};
  if (has_recent_word(pending, deadline)) context_.host.foresee_timeout(pending.id);
  send(number, pending);
}

void Origin::await_check(uint64_t number, Pending& pending) {
  pending.state = State::kOut;
  pending.retry_at = kNever;
  if (std::exchange(pending.watch, Watch::kInLine) == Watch::kInLine) return;
  checks_.add(pending.range, number);
  begin_checks(pending.range);
}

void Origin::begin_checks(RangeId range) {
  while (const std::optional<uint64_t> number = checks_.take(range)) {
    const auto found = sent_.find(*number);
    if (found == sent_.end() || found->second.watch != Watch::kInLine) {
      checks_.on_dequeued(range);
      continue;
    }
    found->second.watch = Watch::kAtGate;
    found->second.check_began = context_.now;
    found->second.goes_ahead = true;  // So checks and a flood of calls take turns.
    enqueue_again(*number, found->second);
  }
}

void Origin::leave_line(Pending& pending) {
  if (std::exchange(pending.watch, Watch::kNone) != Watch::kAtGate) return;
  checks_.on_dequeued(pending.range);
  begin_checks(pending.range);
}

// "Timeout" claims that the key is not newer, which takes recent word from its range.
bool Origin::has_recent_word(const Pending& pending, Time at) {
  return pending.heard_not_yet > at - pending.hold * kWaitHold - kPromisedBound;
}

// With retry_for, a wait whose range is silent at its timeout goes on trying to reach it.
bool Origin::prolong_wait(uint64_t number, Pending& pending) {
  const Time retry_until = pending.began + pending.call.timeout + pending.call.retry_for;
  if (!pending.is_lasting_wait() || has_recent_word(pending, context_.now) ||
      context_.now >= retry_until) {
    return false;
  }
  if (pending.state == State::kQueued) gate_.withdraw(demand_of(number, pending));
  pending.deadline = retry_until;
  due_at_ = std::min(due_at_, retry_until);
  if (pending.state != State::kStreaming) queue_again(number, pending);
  return true;
}

}  // namespace holdfast::core
