#include "peer/origin.h"

#include <bit>

#include "membership/timing.h"

namespace holdfast::core {
namespace {

// More than this could not be done within one deadline, and expiring it would hold up the rank.
constexpr size_t kMaxPending = size_t{1} << 17;
constexpr size_t kMaxPendingBytes = size_t{2} << 30;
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
constexpr Duration kLongestTimeout = std::chrono::hours(24 * 365 * 10);

constexpr bool goes_to_rank(Op op) { return op == Op::kStats || op == Op::kLocate; }
constexpr bool takes_window(Op op) { return op != Op::kWait && !goes_to_rank(op); }
constexpr bool is_user_call(Op op) { return op <= Op::kAdd; }

}  // namespace

void Origin::submit(CallId id, Call&& call, Time began) {
  const Op op = call.op;
  if (op == Op::kSettle && !call.author) return tickets_.settle(id, call.argument, began);
  if (!context_.view->is_current(context_.self)) {
    return context_.host.complete(id, {Status::kClosed});
  }
  if (!names_key(op) && call.target >= context_.layout().size()) {
    return context_.host.complete(id, {Status::kInvalid});
  }
  if (pending_.size() >= kMaxPending || pending_bytes_ + call.value.size() > kMaxPendingBytes) {
    return context_.host.complete(id, {Status::kUnavailable});
  }
  pending_bytes_ += call.value.size();
  if (is_user_call(op)) ++(is_write(op) ? context_.stats.writes : context_.stats.reads);

  call.timeout = std::clamp(call.timeout, {}, kLongestTimeout);
  Duration limit = context_.settings.call_deadline;
  if (op == Op::kWait) {
    if (call.timeout <= kPromisedBound) call.timeout = std::min(call.timeout, kLongestShortWait);
    limit = std::max(limit, call.timeout);
  } else if (call.timeout > Duration{}) {
    limit = std::min(limit, call.timeout);
  }
  const RangeId range =
      names_key(op) || call.author ? context_.layout().range_of(call.key) : RangeId{call.target};
  const Time deadline = began + limit;
  const uint64_t number = draw_number();
  Pending& pending =
      pending_.emplace(number, Pending{id, std::move(call), range, began, deadline}).first->second;
  due_at_ = std::min(due_at_, give_up_at(pending));
  pending.queued =
      takes_window(op) && !windows_[queue_of(pending)].enter(number, pending.call.value.size());
  if (!pending.queued && context_.now < give_up_at(pending)) send(number, pending);
}

void Origin::send(uint64_t number, Pending& pending) {
  const View& view = *context_.view;
  const Call& call = pending.call;
  pending.retry_at = kNever;
  pending.streaming = false;
  if (!pending.sent || pending.cause != Cause::kSilence) pending.timed_from = context_.now;
  pending.cause = Cause::kSilence;
  if (goes_to_rank(call.op)) {
    pending.target = Rank{call.target};
  } else {
    pending.generation = view.range(pending.range).generation;
    const std::optional<Member> primary = view.primary(pending.range);
    if (!primary || !view.serves(pending.range)) return;  // Only a view can change that.
    pending.target = primary->rank;
  }

  Request request{.path = {context_.self, number},
                  .target = pending.target,
                  .range = pending.range,
                  .generation = pending.generation,
                  .op = call.op,
                  .key = call.key,
                  .value = call.value,
                  .argument = call.argument,
                  .released = is_write(call.op) ? windows_[queue_of(pending)].lowest() : 0,
                  .hold = pending.heard_not_yet != Time::min()};
  if (call.author) {
    request.guest = call.author->id;
    request.released = call.author->released;
  }
  if (is_user_call(call.op) && !request.hold) ++context_.stats.requests_sent;
  retry_by(pending, context_.now + patience(pending));
  pending.sent = true;

  const bool is_own = pending.target == context_.self.rank;
  pending.first_hop = is_own || (call.value.large() && pending.detours == 0)
                          ? pending.target
                          : router_.next_hop(pending.target, pending.detours);
  if (is_own) {
    own.push_back(std::move(request));
  } else {
    context_.send(pending.first_hop, std::move(request));
  }
}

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
  return pending.deadline - haste_applied_;
}

void Origin::retry_by(Pending& pending, Time time) {
  pending.retry_at = std::min(pending.retry_at, time);
  due_at_ = std::min(due_at_, time);
}

void Origin::on(Reply&& reply) {
  const auto found = pending_.find(reply.path.number);
  if (found == pending_.end()) return;
  Pending& pending = found->second;
  if (reply.verdict != Verdict::kRefused) note_answer(found->first, pending, reply);
  if (reply.verdict == Verdict::kRefused) {
    // The reply's epoch fetches the view that this rank lacks.
    retry_by(pending, context_.now + kPatienceAfterSetback);
  } else if (reply.verdict == Verdict::kStreaming) {
    pending.streaming = true;
    pending.retry_at = kNever;
    retry_by(pending, context_.now + context_.settings.call_deadline);
  } else if (pending.call.op == Op::kWait && reply.outcome.status == Status::kTimeout) {
    renew_wait(found->first, pending);
  } else {
    finish(found->first, std::move(reply.outcome));
  }
}

// An answer does not say which attempt it is to, so a call that a timer repeated is timed from its
// first. That errs towards patience.
void Origin::note_answer(uint64_t number, Pending& pending, const Reply& reply) {
  const bool was_stuck = context_.now - pending.began > kPatience;
  budget_.withdraw(number);
  haste_.note_answer();
  budget_.on_answer(std::exchange(pending.repeated, false) && was_stuck);
  const Op op = pending.call.op;
  if (is_user_call(op) && op != Op::kWait && !pending.call.value.large() &&
      !reply.outcome.value.large()) {
    round_trips_.add(context_.now - pending.timed_from);
  }
}

void Origin::renew_wait(uint64_t number, Pending& pending) {
  // Two attempts may both be answered. Renewing each would double the wait's cost for good.
  const bool is_echo = pending.heard_not_yet > context_.now - kWaitHold / 2;
  pending.deadline = pending.began + pending.call.timeout;
  if (context_.now >= pending.deadline) return finish(number, {Status::kTimeout});
  due_at_ = std::min(due_at_, pending.deadline);
  if (is_echo) return;
  pending.heard_not_yet = context_.now;
  send(number, pending);
}

void Origin::on_view(const ViewNews& news) {
  const View& view = *context_.view;
  const bool replaced = !view.is_current(context_.self);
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
    const Duration haste = haste_.at(now);
    if (std::exchange(haste_applied_, haste) < haste || now >= due_at_) run_due();
  } while (haste_.at(now) > haste_applied_);
  while (const std::optional<uint64_t> number = budget_.take(now)) {
    Pending& pending = pending_.at(*number);
    pending.repeated = true;
    send_again(*number, pending);
  }
  return std::min({due_at_, budget_.due_at(), tickets_.tick(haste_applied_)});
}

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
  const bool replaced = !context_.view->is_current(context_.self);
  if (pending.call.op == Op::kSettle) return finish(number, {Status::kUnknown});
  // A call that a window held back says only that the caller asked for too much.
  if (is_user_call(pending.call.op) && pending.call.op != Op::kWait && !pending.queued &&
      !pending.streaming && !pending.call.value.large()) {
    haste_.note_expiry(round_trips_.overdue_after(), context_.now);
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

void Origin::finish(uint64_t number, Outcome&& outcome) {
  const auto found = pending_.find(number);
  const Op op = found->second.call.op;
  const Queue queue = queue_of(found->second);
  if (op != Op::kSettle || found->second.call.author) {
    report(found->second, std::move(outcome));
  } else if (outcome.status != Status::kUnknown) {
    tickets_.resolve(number, outcome);
  }
  pending_bytes_ -= found->second.call.value.size();
  pending_.erase(found);
  budget_.withdraw(number);
  if (!takes_window(op)) return;
  windows_[queue].leave(number);
  refill(queue);
}

void Origin::refill(Queue queue) {
  const auto window = windows_.find(queue);
  if (window->second.empty()) return windows_.erase(window);
  window->second.refill([&](uint64_t number) { return pending_.at(number).call.value.size(); },
                        [&](uint64_t number) {
                          Pending& pending = pending_.at(number);
                          pending.queued = false;
                          send(number, pending);
                        });
}

void Origin::report(const Pending& pending, Outcome&& outcome) {
  Stats& stats = context_.stats;
  if (is_user_call(pending.call.op)) {
    if (outcome.status == Status::kUnavailable || outcome.status == Status::kUnknown)
      ++stats.errors;
    const auto took = static_cast<uint64_t>((context_.now - pending.began).count());
    const size_t bucket = std::min<size_t>(std::bit_width(took), stats.latency.size() - 1);
    if (pending.call.op != Op::kWait) ++stats.latency[bucket];
  }
  context_.host.complete(pending.id, std::move(outcome));
}

}  // namespace holdfast::core
