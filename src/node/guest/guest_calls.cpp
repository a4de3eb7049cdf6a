// A guest's calls: when each is sent, and how it ends. They wait here, where giving up is certain.
#include "node/guest/guest.h"
#include "node/guest/kept_results.h"
#include "node/runtime/local_socket.h"

namespace holdfast::core {
namespace {

// Waits last, so no flow control bounds them, and they must not crowd out the gateway's own calls.
constexpr size_t kMaxWaits = 16384;
constexpr size_t kMaxWaitsOfRank = size_t{1} << 17;
// A short wait's "not yet" has to be back before the guest gives up.
constexpr Duration kLongestGuestWait = kGuestDeadline - kPromisedBound / 20;
constexpr Duration kWaitForGateway = 50ms;
// What a call and its answer take on the link, beside key and value.
constexpr uint64_t kHeaderBytes = 64;
constexpr uint64_t kBytesPerEcho = kLargeValueBytes / 4;

bool lasts(const Call& call) { return call.op == Op::kWait || own_timeout(call) > 0s; }

Duration limit_of(const Call& call) {
  return call.timeout > 0s ? std::min(call.timeout, kCallDeadline) : kCallDeadline;
}

bool has_own_timeout(const Call& call) {
  return call.op == Op::kWait || (lasts(call) && call.timeout > 0s);
}

}  // namespace

// The guest ends such a wait at its timeout, which is before its gateway does.
bool Guest::is_long_wait(const Call& call) {
  return call.op == Op::kWait && call.timeout > kPromisedBound && !is_patient(call.retry_for);
}

void Guest::submit(CallId id, Call&& call, Duration waited) {
  if (thin_ && (call.op == Op::kJoin || call.op >= Op::kClose)) return submit_as_thin(id, call.op);
  if (job_ended_) return calls.complete(id, {Status::kClosed});
  if (is_write(call.op) && call.op != Op::kSettle) {
    settle_old_tickets();
    if (!writes_.has_room_for_doubt()) return calls.complete(id, {Status::kUnavailable});
  }
  const Time began = reactor_.now() - waited;
  Time deadline = after(began, own_timeout(call)) + kGuestDeadline;
  if (is_patient(call.retry_for)) deadline -= kCallDeadline;
  if (call.op == Op::kWait) {
    if (waits_ >= (thin_ ? kMaxWaitsOfRank : kMaxWaits))
      return calls.complete(id, {Status::kUnavailable});
    ++waits_;
    if (is_long_wait(call)) {
      deadline = after(began, call.timeout);
    } else if (!is_patient(call.retry_for)) {
      call.timeout = std::min(call.timeout, kLongestGuestWait);
      deadline = began + kGuestDeadline;
    }
  } else if (own_timeout(call) == 0s) {
    deadline -= kCallDeadline - limit_of(call);
  }
  deadlines_.emplace(deadline, id);
  if (!lasts(call)) short_deadlines_.emplace(deadline, id);
  const bool is_large = call.value.large();
  const bool is_alone = call.is_alone;
  failed_puts_.on_begun(id, call);
  pending_.emplace(id, Pending{std::move(call), began, deadline});
  if (!review_.is_set()) review_later();
  if (gateway_) {
    line(is_large).push(id, is_alone);
  } else if (!search_) {
    search();
  }
}

void Guest::settle_old_tickets() {
  for (const uint64_t ticket : writes_.take_old_tickets()) {
    const auto done = [this, ticket](size_t, Outcome&& outcome) {
      writes_.give_back_old_ticket(
          ticket, outcome.status != Status::kUnknown && outcome.status != Status::kUnavailable);
    };
    const PendingCalls::Group own{.done = done, .is_machines = true};
    submit(calls.add(Op::kSettle, std::make_shared<PendingCalls::Group>(own)),
           {.op = Op::kSettle, .argument = ticket}, {});
  }
}

void Guest::cancel(CallId id) {
  const auto found = pending_.find(id);
  if (found == pending_.end()) return;
  found->second.call.op == Op::kWait ? finish(id, {Status::kCancelled}) : give_up(id);
}

// The gateway's socket is read as deferred work, and answers may have come in time, during a pause.
// More may follow, or have gone with the connection, so a long wait has time to ask for them again.
void Guest::give_up_overdue() {
  const auto is_overdue = [&] {
    return !deadlines_.empty() && deadlines_.begin()->first <= reactor_.now();
  };
  if (!is_overdue()) return;
  reactor_.work();
  const bool has_news = gateway_ && gateway_->last_heard() >= woke_at_;
  const Time caught_up_at = woke_at_ + (has_news ? kGuestDeadline : kReviewInterval);
  while (is_overdue()) {
    const CallId id = deadlines_.begin()->second;
    Pending& pending = pending_[id];
    if (is_long_wait(pending.call) && reactor_.now() < caught_up_at) {
      deadlines_.erase({pending.deadline, id});
      pending.deadline = caught_up_at;
      deadlines_.emplace(pending.deadline, id);
    } else if (pending.has_heard_not_yet) {
      finish(id, {Status::kTimeout});
    } else {
      give_up(id);
    }
  }
}

// Leaves a busy machine time to hand the outcomes over. Returns when to do so next.
Time Guest::give_up_early() {
  // A gateway on this machine has the same margin, and its answer is more exact.
  const Duration margin =
      std::max(lateness_.margin(reactor_.now()) + kWriteGrace - kWaitForGateway, Duration::zero());
  while (!short_deadlines_.empty()) {
    const auto [deadline, id] = *short_deadlines_.begin();
    if (deadline - margin > reactor_.now()) return deadline - margin;
    reactor_.work();  // As above.
    if (pending_.contains(id)) give_up(id);
  }
  return kNever;
}

void Guest::review_later() {
  review_at_ = reactor_.now() + kReviewInterval;
  review_.set(review_at_);
}

void Guest::review() {
  lateness_.note(reactor_.now() - review_at_, reactor_.now());
  gateway_ ? watch_gateway() : review_search();
}

Time Guest::flush() {
  // Reviews keep a guest with calls under way from being idle for so long.
  if (reactor_.now() > flushed_at_ + 2 * kReviewInterval) woke_at_ = reactor_.now();
  flushed_at_ = reactor_.now();
  give_up_overdue();
  const Time give_up_at = give_up_early();
  room_at_ = kNever;
  move_if_asked();
  follow_scout();
  if (thin_) follow_mate_scout();
  if (gateway_) {
    const Time pull_at = link_->tick();
    window_->review(reactor_.now());
    serve(small_);
    const size_t left = small_.size();
    serve(large_);
    if (small_.size() > left) serve(small_);
    room_at_ = std::min(room_at_, pull_at);
    if (small_.size() + large_.size() > 0) {
      room_at_ = std::min(room_at_, window_->review(reactor_.now()));
    }
  }
  return std::min({room_at_, give_up_at, deadlines_.empty() ? kNever : deadlines_.begin()->first});
}

void Guest::serve(GuestLine& served) {
  for (; served.size() > 0; served.pop()) {
    const CallId id = served.next();
    const auto found = pending_.find(id);
    if (found == pending_.end()) continue;
    if (is_late(found->second, served)) {
      served.triage.on_late(reactor_.now());
      give_up(id);
    } else if (!dispatch(id, served)) {
      return;
    }
  }
}

// The gateway's rank judges whether a call has time. But under overload the oldest call would
// always reach it with too little, after its value had crossed the link.
bool Guest::is_late(const Pending& pending, const GuestLine& served) const {
  const Time now = reactor_.now();
  if (lasts(pending.call)) return false;
  if (now >= pending.began + limit_of(pending.call)) return true;
  if (!served.triage.is_overloaded(now)) return false;
  const auto work_of = [](const Pending& call) {
    return Triage::Work{
        call.began, call.began + kCallDeadline, {}, (kCallDeadline + kAmpleTime) / 2};
  };
  const auto newest = pending_.find(served.last());
  return newest != pending_.end() &&
         served.triage.gives_way(work_of(pending), work_of(newest->second), now);
}

// Returns whether the call has left the line: for the gateway, or for the line that suits it.
bool Guest::dispatch(CallId id, GuestLine& served) {
  Pending& pending = pending_[id];
  const Call& call = pending.call;
  uint64_t answer_bytes = pending.answer_bytes;
  if (answer_bytes == 0 && call.op == Op::kGet) answer_bytes = answer_sizes_.guess(call);
  if (answer_bytes == 0 && call.op == Op::kScan) answer_bytes = page_bytes_;
  GuestLine& own = line(std::max<uint64_t>(call.value.size(), answer_bytes) >= kLargeValueBytes);
  if (&own == &served) return forward(id, pending, answer_bytes);
  own.push(id, call.is_alone);
  return true;
}

bool Guest::has_room(Time room_at) {
  if (room_at > reactor_.now()) room_at_ = std::min(room_at_, room_at);
  return room_at <= reactor_.now();
}

bool Guest::has_room_for(uint64_t value_bytes, uint64_t charge, uint64_t link_bytes) {
  const bool is_large = value_bytes >= kLargeValueBytes;
  // Each call keeps its part for longer on a long path.
  const uint64_t allowance = kGuestAllowance * (1 + link_->round_trip() / kLeastQueueDelay);
  if (is_large ? !large_window_.has_room(charge)
               : charge > 0 && small_bytes_ > 0 && small_bytes_ + charge > allowance) {
    return false;
  }
  if (value_bytes > kMostLoggedBytes) return true;  // Its receiver paces it.
  const Track track = is_large ? Track::kBulk : Track::kSmall;
  return !window_->is_stuck(0) &&
         has_room(window_->room_at(track, std::max(link_bytes, kBytesPerEcho)));
}

bool Guest::may_begin_write() {
  if (holds_writes_) return false;
  if (!writes_.has_grant() && !std::exchange(grant_asked_, true)) {
    if (!held_name_) held_name_ = mark_locally(local_name_of(mark_));
    if (held_name_) gateway_->send(mark_);
    gateway_->send(WriteIdGrant{});
  }
  return writes_.has_grant();
}

void Guest::release_write(const WriteId& id) {
  const std::optional<GuestHeard> heard = writes_.release(id);
  if (heard && gateway_) gateway_->send(*heard);
}

// Returns false if the call has to wait.
bool Guest::forward(CallId id, Pending& pending, uint64_t answer_bytes) {
  const Time now = reactor_.now();
  Call& call = pending.call;
  const uint64_t value_bytes = std::max<uint64_t>(call.value.size(), answer_bytes);
  const bool is_large = value_bytes >= kLargeValueBytes;
  const bool goes_whole = value_bytes <= kMostLoggedBytes;
  const uint64_t link_bytes = kHeaderBytes + call.key.size() + (goes_whole ? value_bytes : 0);
  const uint64_t charge =
      charge_for(call.op == Op::kWait && answer_bytes == 0, call.key.size(), value_bytes);
  if (!has_room_for(value_bytes, charge, link_bytes)) return false;
  if (is_write(call.op) && call.op != Op::kSettle && !pending.is_settling) {
    if (!may_begin_write()) return false;
    call.author = writes_.name_next();
    call.author->life = life_;
  }

  GuestCall request{id, call, now - pending.began, answer_bytes};
  if (pending.is_settling) {
    request.call = settle_call(*call.author, call.key);
  } else if (has_own_timeout(call)) {
    // A wait that is asked again has had its answer. It must not keep room if the key has gone.
    const Duration left = answer_bytes > 0 ? 0s : call.timeout - request.waited;
    request.call.timeout = std::max<Duration>(left, 1ms);
    request.waited = {};
    request.wants_not_yet = is_long_wait(call) && answer_bytes == 0;
  } else if (call.op == Op::kSettle) {
    std::optional<Call> settlement = writes_.settlement(call.argument);
    if (!settlement) {
      finish(id, {Status::kInvalid});
      return true;
    }
    request.call = std::move(*settlement);
  }
  add_terms(request, pending);
  pending.flight = {.is_out = true};
  if (request.call.value.is_block()) {
    request.value = link_->offer(std::exchange(request.call.value, {}));
    pending.flight.block = request.value->block;
  }
  if (is_large) {
    pending.flight.large = large_window_.take(charge, now);
  } else {
    small_bytes_ += pending.flight.small_bytes = charge;
  }
  // A view comes back before a review would ask whether the gateway is in doubt.
  if (follows_job_ && (call.op == Op::kView || call.op == Op::kCrew) && echoes_.empty())
    send_echo();
  if (!gateway_->send(std::move(request))) finish(id, {Status::kInvalid});
  if (is_large && goes_whole) {
    send_echo({.bulk = link_bytes});
  } else if ((unconfirmed_ += link_bytes) >= kBytesPerEcho) {
    send_echo({std::exchange(unconfirmed_, 0)});
  }
  return true;
}

// An echo queues behind the calls on its way out, and behind their answers on its way back.
void Guest::send_echo(Window::Cost cost) {
  echoes_.push_back(cost.small + cost.bulk > 0 ? window_->take(cost, 0, reactor_.now())
                                               : Window::kNoTicket);
  // The guest's doubt has the gateway find out whether it has cause for its own.
  // Questions about the job are answered on either side of a cut, so they prove nothing.
  const bool doubts = is_ill_served() || (follows_job_ && only_watches());
  gateway_->send(Echo{.is_in_doubt = doubts, .sent_at = gateway_time()});
}

void Guest::on_held(CallId id) {
  const auto found = pending_.find(id);
  if (found == pending_.end()) return;
  GuestFlight& flight = found->second.flight;
  flight.is_held = true;
  small_bytes_ -= std::exchange(flight.small_bytes, 0);
  large_window_.abandon(flight.large);
}

void Guest::add_terms(GuestCall& request, const Pending& pending) const {
  const Call& call = pending.call;
  request.call.retry_for = call.retry_for;
  if (call.author) request.sent_at = gateway_time();
  // A replaced member may still learn what has become of its writes.
  if (call.op <= Op::kScan && request.call.op != Op::kSettle) request.life = life_;
  request.wants_parts = call.op == Op::kGet && !pending.has_had_parts;
}

// Reads and settles are sent again through the next gateway, and so are writes whose values had not
// left. Any other write may already have happened. With retry_for, and for a thin rank, the
// next gateway settles it.
void Guest::recall_calls() {
  small_.clear();
  large_.clear();
  for (const CallId id : pending_ids()) {
    Pending& pending = pending_[id];
    if (may_have_happened(id) && (is_patient(pending.call.retry_for) || thin_)) {
      land(pending);
      pending.is_settling = true;
    } else if (may_have_happened(id)) {
      give_up(id);
    } else {
      land(pending);
      pending.call.author.reset();
      pending.answer.reset();
    }
  }
}

bool Guest::may_have_happened(CallId id) const {
  const Pending& pending = pending_.at(id);
  const std::optional<BlockId>& block = pending.flight.block;
  return pending.is_settling || (pending.call.author && (!block || link_->has_left(*block)));
}

void Guest::give_up(CallId id) {
  const Call& call = pending_[id].call;
  if (call.op == Op::kSettle) {
    finish(id, {.status = Status::kUnknown, .ticket = call.argument});
  } else if (call.author && may_have_happened(id)) {
    finish(id, {.status = Status::kUnknown,
                .number = job_ended_ || has_end_notice_ ? kCutShortByEnd : 0,
                .ticket = writes_.doubt(*call.author, call.key)});
  } else {
    finish(id, {.status = job_ended_ ? Status::kClosed : Status::kUnavailable});
  }
}

void Guest::land(Pending& pending) {
  GuestFlight flight = std::exchange(pending.flight, {});
  small_bytes_ -= flight.small_bytes;
  large_window_.abandon(flight.large);
}

void Guest::finish(CallId id, Outcome&& outcome) {
  const auto found = pending_.find(id);
  Pending& pending = found->second;
  GuestFlight& flight = pending.flight;
  const Status status = outcome.status;
  const bool answered = status != Status::kUnavailable && status != Status::kUnknown;
  const bool is_wait = pending.call.op == Op::kWait;
  // For a write whose value has not left, this is what makes sure that it never happens.
  if (flight.is_out && (!answered || status == Status::kCancelled || pending.answer)) {
    gateway_->send(GuestDone{id});
  }
  if (pending.was_below_floor && status == Status::kUnavailable) outcome.number = kBelowFloor;
  if (!answered && !outcome.is_lost && !is_refused_below_floor(outcome) && !flight.is_held) {
    failed_at_ = reactor_.now();
    GuestLine& own = line(flight.large.charge > 0 || pending.call.value.large());
    if (own.size() > 0) own.triage.on_late(reactor_.now());
  }
  if (!outcome.is_lost) large_window_.on_done(flight.large, reactor_.now());
  land(pending);
  waits_ -= is_wait ? 1 : 0;
  if (pending.call.author) release_write(pending.call.author->id);
  deadlines_.erase({pending.deadline, id});
  short_deadlines_.erase({pending.deadline, id});
  pending_.erase(found);
  failed_puts_.on_ended(id, outcome.status);
  calls.complete(id, std::move(outcome));
}

}  // namespace holdfast::core
