#include "peer/origin.h"

#include <bit>

namespace holdfast::core {
namespace {

// More than this could not be done within one deadline, and expiring it would hold up the rank.
constexpr size_t kMaxPending = size_t{1} << 17;
constexpr size_t kMaxPendingBytes = size_t{2} << 30;
// So many calls fit in the reserve, or in what is left of it. More need memory to spare.
constexpr size_t kPendingOnReserve = 4096;
constexpr size_t kPendingIfCritical = 256;
constexpr Duration kLongestTimeout = std::chrono::hours(24 * 365 * 10);

}  // namespace

void Origin::submit(CallId id, Call&& call, Time began) {
  const Op op = call.op;
  if (op == Op::kSettle && !call.author) return tickets_.settle(id, call.argument, began);
  if (context_.replaced()) {
    return context_.host.complete(id, {Status::kClosed});
  }
  if (!names_key(op) && call.target >= context_.layout().size()) {
    return context_.host.complete(id, {Status::kInvalid});
  }
  if (pending_.size() >= kMaxPending || pending_bytes_ + call.value.size() > kMaxPendingBytes) {
    return context_.host.complete(id, {Status::kUnavailable});
  }
  if (lacks_memory_for(call)) {
    context_.count("call_without_memory");
    const bool stores = is_write(op) && (op == Op::kAdd || call.value.size() > 0);
    return context_.host.complete(id, {stores ? Status::kFull : Status::kUnavailable});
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
  if (op == Op::kWait) waits_.emplace(id, number);
  due_at_ = std::min(due_at_, give_up_at(pending));
  pending.queued =
      takes_window(op) && !windows_[queue_of(pending)].enter(number, pending.call.value.size());
  if (!pending.queued && context_.now < give_up_at(pending)) send(number, pending);
}

void Origin::cancel(CallId id) {
  const auto found = waits_.find(id);
  if (found != waits_.end()) finish(found->second, {Status::kCancelled});
}

bool Origin::lacks_memory_for(const Call& call) const {
  if (call.value.is_refused()) return true;
  const SpareMemory spare = context_.host.spare_memory();
  if (spare.critical) return call.value.size() > 0 || pending_.size() >= kPendingIfCritical;
  // The map doubles, and needs both tables while it does.
  return pending_.size() >= kPendingOnReserve &&
         spare.bytes < 4 * sizeof(Pending) * pending_.size();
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

void Origin::on(Reply&& reply) {
  const auto found = pending_.find(reply.path.number);
  if (found == pending_.end()) return;
  Pending& pending = found->second;
  if (reply.verdict != Verdict::kRefused) note_answer(found->first, pending, reply);
  if (reply.verdict == Verdict::kRefused) {
    // The reply's epoch fetches the view that this rank lacks.
    note_refusal(pending);
  } else if (reply.verdict == Verdict::kStreaming) {
    pending.streaming = true;
    pending.retry_at = kNever;
    retry_by(pending, context_.now + context_.settings.call_deadline);
  } else if (pending.call.op == Op::kWait && reply.outcome.status == Status::kTimeout) {
    renew_wait(found->first, pending);
  } else if (is_user_call(pending.call.op) && reply.outcome.value.size() > 0 &&
             context_.host.spare_memory().critical) {
    // The caller may keep its values for ever, and the reserve is for what cannot be refused.
    finish(found->first, {Status::kUnavailable});
  } else {
    finish(found->first, std::move(reply.outcome));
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

void Origin::finish(uint64_t number, Outcome&& outcome) {
  const auto found = pending_.find(number);
  const Op op = found->second.call.op;
  const Queue queue = queue_of(found->second);
  if (op == Op::kWait) waits_.erase(found->second.id);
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
