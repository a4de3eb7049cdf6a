// When the origin sends a call again, and when it gives up.
#include "flow/timing.h"
#include "peer/origin.h"

namespace holdfast::core {
namespace {

// A failure ends in a view, which wakes the calls that it concerns. So the timer is only for what
// no view reports, and it is longer than a silent failure takes to detect.
constexpr Duration kPatience = milliseconds(400);
// Just after a suspension, hops that have yet to hear of it still forward to the suspended.
constexpr Duration kUnsettledFor = milliseconds(50);
constexpr Duration kPatienceWhenUnsettled = milliseconds(60);
// Calls that nobody answers thin out, or a cut-off half of the job would multiply its own load.
constexpr Duration kLongestPatience = milliseconds(1600);
constexpr Duration kPatienceAfterSetback = milliseconds(50);
// A wait may queue at each hop behind one hold, and then be held itself.
constexpr Duration kWaitOverdue = 3 * kWaitHold;
constexpr Duration kTimerGrain = milliseconds(2);

}  // namespace

Duration Origin::patience(const Pending& pending) const {
  // A lane that is only slow is made slower by a second copy, and one that breaks says so.
  if (pending.call.value.large()) return context_.settings.call_deadline;
  const Duration usual = std::min(round_trips_.overdue_after(), kLongestPatience);
  if (context_.now < unsettled_until_) return std::max(usual, kPatienceWhenUnsettled);
  if (pending.heard_not_yet != Time::min()) return kWaitOverdue;
  return std::max(usual, doubled(kPatience, pending.detours / 2, kLongestPatience));
}

Time Origin::give_up_at(const Pending& pending) const {
  if (pending.deadline == kNever || !takes_window(pending.call.op)) return pending.deadline;
  return pending.deadline - margin_applied_;
}

void Origin::retry_by(Pending& pending, Time time) {
  pending.retry_at = std::min(pending.retry_at, time);
  due_at_ = std::min(due_at_, time);
}

void Origin::note_refusal(Pending& pending) {
  retry_by(pending, context_.now + kPatienceAfterSetback);
}

// An answer does not say which attempt it is to, so a call that a timer repeated is timed from its
// first. That errs towards patience.
void Origin::note_answer(uint64_t number, Pending& pending, const Reply& reply) {
  const bool was_stuck = context_.now - pending.began > kPatience;
  budget_.withdraw(number);
  margin_.note_answer();
  budget_.on_answer(std::exchange(pending.repeated, false) && was_stuck);
  const Op op = pending.call.op;
  if (is_user_call(op) && op != Op::kWait && !pending.call.value.large() &&
      !reply.outcome.value.large()) {
    round_trips_.add(context_.now - pending.timed_from);
  }
}

void Origin::on_view(const ViewNews& news) {
  const View& view = *context_.view;
  const bool replaced = context_.replaced();
  if (!news.down.empty()) unsettled_until_ = context_.now + kUnsettledFor;
  for (auto& [number, pending] : pending_) {
    if (replaced) due_at_ = pending.deadline = std::min(pending.deadline, context_.now);
    if (pending.queued) continue;
    const bool moved = !goes_to_rank(pending.call.op) &&
                       view.range(pending.range).generation != pending.generation;
    const bool has_unseen_hops = pending.streaming || (pending.first_hop != pending.target &&
                                                       (router_.hops() > 2 || pending.detours > 0));
    if (moved || (has_unseen_hops && !news.down.empty()) ||
        std::ranges::count(news.down, pending.first_hop) > 0) {
      pending.detours = 0;
      pending.cause = moved ? Cause::kMoved : Cause::kHopDown;
      retry_by(pending, context_.now);
    }
  }
}

void Origin::on_link_lost(Member peer) {
  for (auto& [number, pending] : pending_) {
    if (pending.retry_at == kNever) continue;
    if (pending.first_hop == peer.rank || pending.target == peer.rank) {
      retry_by(pending,
               context_.now + doubled(kPatienceAfterSetback, pending.detours, kLongestPatience));
    }
  }
}

Time Origin::tick() {
  const Time now = context_.now;
  if (pending_.empty()) due_at_ = kNever;
  do {
    const Duration margin = margin_.at(now);
    if (std::exchange(margin_applied_, margin) < margin || now >= due_at_) run_due();
  } while (margin_.at(now) > margin_applied_);
  while (const std::optional<uint64_t> number = budget_.take(now)) {
    Pending& pending = pending_.at(*number);
    pending.repeated = true;
    send_again(*number, pending);
  }
  return std::min({due_at_, budget_.due_at(), tickets_.tick(margin_applied_)});
}

// One tick ends all that is overdue, however much: a caller at its backstop takes only one more
// turn, and a write that it gave up on by itself would have no ticket.
void Origin::run_due() {
  const Time now = context_.now;
  std::vector<uint64_t> due;
  due_at_ = kNever;
  for (const auto& [number, pending] : pending_) {
    const Time time = std::min(give_up_at(pending), pending.retry_at);
    if (time <= now) {
      due.push_back(number);
    } else {
      due_at_ = std::min(due_at_, std::max(time, now + kTimerGrain));
    }
  }
  std::ranges::sort(due);
  // Newest first, so that a call that expires does not let out a queued one that is due too.
  for (auto number = due.rbegin(); number != due.rend(); ++number) {
    Pending& pending = pending_.at(*number);
    if (now >= give_up_at(pending)) expire(std::exchange(*number, 0), pending);
  }
  for (const uint64_t number : due) {
    if (number == 0) continue;
    Pending& pending = pending_.at(number);
    due_at_ = std::min(due_at_, give_up_at(pending));
    retry(number, pending);
  }
}

// A call's first failover must not wait for the budget, and a held wait is answered too slowly to
// feed it. To a range that does not serve, nothing is sent anyway.
void Origin::retry(uint64_t number, Pending& pending) {
  const bool is_background = pending.deadline == kNever;
  if (pending.heard_not_yet != Time::min() ||
      (!goes_to_rank(pending.call.op) && !context_.view->serves(pending.range)) ||
      (pending.cause == Cause::kMoved && !is_background &&
       !std::exchange(pending.moved_freely, true))) {
    return send_again(number, pending);
  }
  pending.retry_at = kNever;
  budget_.enqueue(number);
}

void Origin::send_again(uint64_t number, Pending& pending) {
  context_.count("call_sent_again");
  budget_.withdraw(number);
  if (pending.cause == Cause::kSilence && pending.target != context_.self.rank) ++pending.detours;
  send(number, pending);
}

void Origin::expire(uint64_t number, Pending& pending) {
  const bool replaced = context_.replaced();
  if (pending.call.op == Op::kSettle) return finish(number, {Status::kUnknown});
  // A call that a window held back says only that the caller asked for too much.
  if (is_user_call(pending.call.op) && pending.call.op != Op::kWait && !pending.queued &&
      !pending.streaming && !pending.call.value.large()) {
    margin_.note_expiry(round_trips_.overdue_after(), context_.now);
  }
  if (!is_write(pending.call.op) || !pending.sent) {
    // "Timeout" claims that the key is not newer, which takes recent word from its range.
    const bool not_yet = pending.heard_not_yet > context_.now - kWaitOverdue;
    const Status status = not_yet ? Status::kTimeout : Status::kUnavailable;
    return finish(number, {replaced ? Status::kClosed : status});
  }
  if (pending.call.author) return finish(number, {Status::kUnknown});  // The guest settles it.
  report(pending, {.status = Status::kUnknown, .ticket = tickets_.issue(number)});
  pending_bytes_ -= pending.call.value.size();
  pending.call = {Op::kSettle};
  if (replaced) return finish(number, {Status::kUnknown});
  pending.deadline = kNever;
  windows_[queue_of(pending)].lighten(number);
  retry(number, pending);
  refill(queue_of(pending));
}

}  // namespace holdfast::core
