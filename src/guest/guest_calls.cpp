// A guest's calls: when each is sent, and how it ends. They wait here, where giving up is certain.
#include "guest/guest.h"

namespace holdfast::core {
namespace {

// Waits last, so no flow control bounds them, and they must not crowd out the gateway's own calls.
constexpr size_t kMaxWaits = 16384;
// A short wait's "not yet" has to be back before the guest gives up.
constexpr Duration kLongestGuestWait = kGuestDeadline - kLeastTimeLeft / 2;
// What a call and its answer take on the link, beside key and value.
constexpr uint64_t kHeaderBytes = 64;
constexpr uint64_t kBytesPerEcho = RateWindow::kLeastBytes / 2;

bool lasts(const Call& call) { return call.op == Op::kWait || own_timeout(call) > 0s; }

Duration limit_of(const Call& call) {
  return call.timeout > 0s ? std::min(call.timeout, kCallDeadline) : kCallDeadline;
}

}  // namespace

void Guest::submit(CallId id, Call&& call, Duration waited) {
  if (job_ended_) return calls.complete(id, {Status::kClosed});
  const Time began = reactor_.now() - waited;
  Time deadline = after(began, own_timeout(call)) + kGuestDeadline;
  if (is_patient(call.retry_for)) deadline -= kCallDeadline;
  if (call.op == Op::kWait) {
    if (waits_ >= kMaxWaits) return calls.complete(id, {Status::kUnavailable});
    ++waits_;
    if (call.timeout <= kPromisedBound && !is_patient(call.retry_for)) {
      call.timeout = std::min(call.timeout, kLongestGuestWait);
      deadline = began + kGuestDeadline;
    }
  } else if (own_timeout(call) == 0s) {
    deadline -= kCallDeadline - limit_of(call);
  }
  deadlines_.emplace(deadline, id);
  const bool is_large = call.value.large();
  pending_.emplace(id, Pending{std::move(call), began, deadline});
  if (!review_.is_set()) review_.set_after(kReviewInterval);
  if (gateway_) {
    lane(is_large).waiting.push_back(id);
  } else if (!search_) {
    search();
  }
}

void Guest::cancel(CallId id) {
  const auto found = pending_.find(id);
  if (found == pending_.end()) return;
  found->second.call.op == Op::kWait ? finish(id, {Status::kCancelled}) : give_up(id);
}

Time Guest::flush() {
  while (!deadlines_.empty() && deadlines_.begin()->first <= reactor_.now()) {
    give_up(deadlines_.begin()->second);
  }
  if (gateway_) {
    serve(small_);
    const size_t left = small_.waiting.size();
    serve(large_);
    if (small_.waiting.size() > left) serve(small_);
  }
  return deadlines_.empty() ? kNever : deadlines_.begin()->first;
}

// Once calls have to wait for long, the newest goes first. If the oldest did, every call would
// leave with barely enough time, and the job would turn many away after their values had been sent.
void Guest::serve(GuestLane& served) {
  std::deque<CallId>& waiting = served.waiting;
  while (!waiting.empty()) {
    if (is_over(waiting.front(), served)) {
      waiting.pop_front();
    } else if (const Pending& oldest = pending_[waiting.front()];
               lasts(oldest.call) || reactor_.now() < oldest.began + GuestLane::kLongWait) {
      if (!dispatch(waiting.front(), served)) return;
      waiting.pop_front();
    } else {
      if (!is_over(waiting.back(), served) && !dispatch(waiting.back(), served)) return;
      waiting.pop_back();
    }
  }
}

// Ends a call that has too little time left.
bool Guest::is_over(CallId id, const GuestLane& served) {
  const auto found = pending_.find(id);
  if (found == pending_.end()) return true;
  const Call& call = found->second.call;
  if (lasts(call)) return false;
  const Duration left = found->second.began + limit_of(call) - reactor_.now();
  if (left >= served.time_needed(limit_of(call))) return false;
  give_up(id);
  return true;
}

// Returns whether the call has left the lane: for the gateway, or for the lane that suits it.
bool Guest::dispatch(CallId id, GuestLane& served) {
  Pending& pending = pending_[id];
  const Call& call = pending.call;
  const uint64_t answer_bytes = call.op == Op::kGet && pending.answer_bytes == 0
                                    ? answer_sizes_.guess(call.key)
                                    : pending.answer_bytes;
  GuestLane& own = lane(std::max<uint64_t>(call.value.size(), answer_bytes) >= kLargeValueBytes);
  if (&own == &served) return forward(id, pending, answer_bytes, served);
  own.waiting.push_back(id);
  return true;
}

// Returns false if the call has to wait.
bool Guest::forward(CallId id, Pending& pending, uint64_t answer_bytes, GuestLane& own) {
  const Time now = reactor_.now();
  Call& call = pending.call;
  const uint64_t value_bytes = std::max<uint64_t>(call.value.size(), answer_bytes);
  const bool is_held = call.op == Op::kWait && answer_bytes == 0;
  const uint64_t charge = charge_for(is_held, call.key.size(), value_bytes);
  if (!is_held && !own.has_room(charge, now)) return false;
  // Only small calls wait for credit. The lane of large ones lets few through.
  if (&own == &small_ && credit_.taken() > 0 && credit_.room(now) == 0) return false;
  if (is_write(call.op) && call.op != Op::kSettle && !pending.is_settling) {
    if (!writes_.has_grant()) {
      if (!std::exchange(grant_asked_, true)) gateway_->send(WriteIdGrant{});
      return false;
    }
    call.author = writes_.name_next();
  }

  GuestCall request{id, call, now - pending.began, answer_bytes};
  if (pending.is_settling) {
    request.call = {.op = Op::kSettle, .key = call.key, .author = Authorship{call.author->id}};
  } else if (call.op == Op::kWait || (lasts(call) && call.timeout > 0s)) {
    // A wait that is asked again has had its answer. It must not keep room if the key has gone.
    const Duration left = answer_bytes > 0 ? 0s : call.timeout - request.waited;
    request.call.timeout = std::max<Duration>(left, 1ms);
    request.waited = {};
  } else if (call.op == Op::kSettle) {
    std::optional<Call> settlement = writes_.settlement(call.argument);
    if (!settlement) {
      finish(id, {Status::kInvalid});
      return true;
    }
    request.call = std::move(*settlement);
  }
  request.call.retry_for = call.retry_for;
  if (request.call.value.large())
    request.value = exchange_->offer(id, std::move(request.call.value));
  pending.flight = {&own, charge, now};
  own.on_sent(charge);
  unconfirmed_ += kHeaderBytes + call.key.size() + (&own == &small_ ? value_bytes : 0);
  if (!gateway_->send(std::move(request))) finish(id, {Status::kInvalid});
  if (unconfirmed_ >= kBytesPerEcho) send_echo();
  return true;
}

// An echo queues behind the calls on its way out, and behind their answers on its way back.
void Guest::send_echo() {
  credit_.take(std::exchange(unconfirmed_, 0), reactor_.now());
  gateway_->send(Echo{});
}

void Guest::on_answer(GuestOutcome&& answer) {
  const CallId id = answer.number;
  const auto found = pending_.find(id);
  if (found == pending_.end()) {
    if (answer.value) gateway_->send(GuestDone{id});
    return;
  }
  Pending& pending = found->second;
  const Op op = pending.call.op;
  const Status status = answer.outcome.status;
  if (op == Op::kGet && (status == Status::kOk || status == Status::kNotFound)) {
    answer_sizes_.note(pending.call.key,
                       std::max<uint64_t>({answer.outcome.value.size(), answer.withheld_bytes,
                                           answer.value.value_or(ValueOffer{}).size}));
  }
  // From a settle, "unavailable" would be taken to mean that the write never happened.
  const bool untold = op == Op::kSettle && status == Status::kUnavailable;
  if (tries_again(id, answer.outcome)) return;
  if (answer.value) {
    pending.answer = std::move(answer.outcome);
    exchange_->fetch(id, *answer.value);
  } else if (answer.withheld_bytes > 0 ||
             (status == Status::kTimeout && pending.answer_bytes > 0)) {
    land(pending, false);
    pending.answer_bytes = answer.withheld_bytes;
    lane(answer.withheld_bytes >= kLargeValueBytes).waiting.push_back(id);
  } else if (untold || (status == Status::kUnknown && is_write(op))) {
    give_up(id);
  } else {
    finish(id, std::move(answer.outcome));
  }
}

// The gateway does the waiting that retry_for asks for. Only the guest can give a write that was
// cancelled a new name.
bool Guest::tries_again(CallId id, const Outcome& outcome) {
  Pending& pending = pending_[id];
  Call& call = pending.call;
  const Status status = outcome.status;
  const bool has_failed = pending.is_settling ? status == Status::kCancelled
                                              : status == Status::kUnavailable && !outcome.is_lost;
  if (pending.is_settling && (status == Status::kUnavailable || status == Status::kInvalid)) {
    give_up(id);
  } else if (!has_failed || !is_patient(call.retry_for) || call.op == Op::kSettle) {
    return false;
  } else if (reactor_.now() + kCallDeadline / 2 >= pending.deadline) {
    finish(id, {Status::kUnavailable});
  } else {
    land(pending, false);
    if (const auto author = std::exchange(call.author, {})) writes_.release(author->id);
    pending.is_settling = false;
    lane(call.value.large()).waiting.push_front(id);
  }
  return true;
}

void Guest::on_value(CallId id, Value&& value) {
  // The caller may keep its values for ever, so they must not use up the reserve.
  if (value.is_refused() || reserve::is_critical()) return give_up(id);
  Outcome outcome = pending_[id].answer.value_or(Outcome{});
  outcome.value = std::move(value);
  finish(id, std::move(outcome));
}

// Reads and settles are sent again through the next gateway, and so are writes whose values had not
// left. Any other write may already have happened. With retry_for the next gateway settles it.
void Guest::recall_calls() {
  small_.waiting.clear();
  large_.waiting.clear();
  for (const CallId id : pending_ids()) {
    Pending& pending = pending_[id];
    if (may_have_happened(id) && is_patient(pending.call.retry_for)) {
      land(pending, false);
      pending.is_settling = true;
    } else if (may_have_happened(id)) {
      give_up(id);
    } else {
      land(pending, false);
      pending.call.author.reset();
      pending.answer.reset();
    }
  }
}

bool Guest::may_have_happened(CallId id) const {
  const Pending& pending = pending_.at(id);
  return pending.is_settling || (pending.call.author && !exchange_->is_offering(id));
}

void Guest::give_up(CallId id) {
  const Call& call = pending_[id].call;
  if (call.op == Op::kSettle) {
    finish(id, {.status = Status::kUnknown, .ticket = call.argument});
  } else if (call.author && may_have_happened(id)) {
    finish(id, {.status = Status::kUnknown, .ticket = writes_.doubt(call.author->id, call.key)});
  } else {
    finish(id, {.status = job_ended_ ? Status::kClosed : Status::kUnavailable});
  }
}

void Guest::land(Pending& pending, bool answered) {
  const auto [own, charge, sent] = std::exchange(pending.flight, {});
  if (own != nullptr && charge > 0) own->on_ended(charge, sent, reactor_.now(), answered);
}

void Guest::finish(CallId id, Outcome&& outcome) {
  const auto found = pending_.find(id);
  Pending& pending = found->second;
  const Status status = outcome.status;
  const bool answered = status != Status::kUnavailable && status != Status::kUnknown;
  const bool is_wait = pending.call.op == Op::kWait;
  const bool is_dropped = is_wait && (!answered || status == Status::kCancelled);
  if (pending.flight.lane != nullptr &&
      (is_dropped || pending.answer || pending.call.value.large())) {
    exchange_->drop(id);
    gateway_->send(GuestDone{id});
  }
  land(pending, answered);
  waits_ -= is_wait ? 1 : 0;
  if (pending.call.author) writes_.release(pending.call.author->id);
  deadlines_.erase({pending.deadline, id});
  pending_.erase(found);
  calls.complete(id, std::move(outcome));
}

}  // namespace holdfast::core
