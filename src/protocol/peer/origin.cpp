#include "protocol/peer/origin.h"

#include <fmt/format.h>

#include <bit>

#include "protocol/coding/policy.h"

namespace holdfast::core {
namespace {

// More than this could not be done within one deadline, and expiring it would hold up the rank.
// Waits last, so they have a count of their own, of the same size, and shut out only other waits.
constexpr size_t kMaxPending = size_t{1} << 17;
// So many calls fit in the reserve, or in what is left of it. More need memory to spare.
constexpr size_t kPendingOnReserve = 4096;
constexpr size_t kPendingIfCritical = 256;
// Calls for ranges that are down get half of a share of memory.
constexpr uint64_t kBudgetPerAwaitingByte = 32;
constexpr Duration kLongestTimeout = std::chrono::hours(24 * 365 * 10);

bool can_be_cancelled(const Call& call) {
  return call.op == Op::kWait || is_patient(call.retry_for);
}

// Calls with retry_for do not expire together, and their callers' room bounds them.
// A storer also makes the waits of its node's thin ranks, each of which may have as many.
size_t most_pending(const Call& call, const View& view) {
  if (call.op == Op::kWait) return kMaxPending * (1 + view.numbering().thin_per_node());
  return is_patient(call.retry_for) ? SIZE_MAX : kMaxPending;
}

// How much sooner than its origin a primary gives up on a write, for that to be heard in time. The
// request and its cancellation may each meet a queue.
Duration way_back_of(bool has_grace, const Context& context) {
  return (has_grace ? kWriteGrace : kWayBack) + slack_for(2, context.slack());
}

// The first hop from that choice on that has lately been heard. A call has time for only one
// detour. If that took a link which is cut too, so would that of every repeat of the call.
std::optional<Rank> heard_hop(const Context& context, const Router& router, Rank target,
                              uint32_t choice) {
  constexpr uint32_t kChoicesTried = 8;
  for (uint32_t step = 0; step < kChoicesTried; ++step) {
    const Rank hop = router.first_hop(target, choice + step);
    const Time heard = context.host.last_heard(context.view->member(hop));
    if (hop != target && heard > context.now - kPromisedBound) return hop;
  }
  return std::nullopt;
}

// That hop may be cut off from the primary too, and stays the only one that is heard. Followers
// reach their primary, so every other repeat of a call goes by one of them.
std::optional<Rank> follower_as_hop(const Context& context, RangeId range, Duration waited) {
  const int64_t repeats = (waited + kCallDeadline / 2) / kCallDeadline;
  const Members& holders = context.view->range(range).holders;
  if (repeats % 2 != 1 || holders.empty()) return std::nullopt;
  const Member hop = holders[(repeats / 2 + 1) % holders.size()];
  if (hop == context.self || hop == context.view->primary(range) || !context.view->is_up(hop))
    return std::nullopt;
  return hop.rank;
}

// A parting rank still takes a guest's write, which can be settled through another.
bool is_too_late(const Call& call, const Context& context) {
  return context.closed() || (context.is_parting && is_write(call.op) && !call.author);
}

Status status_without_memory(const Call& call) {
  const bool stores = is_write(call.op) && (call.op == Op::kAdd || call.value.size() > 0);
  return stores ? Status::kFull : Status::kUnavailable;
}

// A write that the primary has given up for good, or whose key is lost, never happens. A settle
// says that as kCancelled, and the write itself as kUnavailable.
void restate_if_never_done(Op op, Outcome& outcome) {
  if (op == Op::kSettle && outcome.is_lost) outcome = {Status::kCancelled};
  if (op != Op::kSettle && outcome.status == Status::kCancelled)
    outcome = {.status = Status::kUnavailable, .number = outcome.number, .epoch = outcome.epoch};
}

void name_limit(const std::vector<PrefixLimit>& limits, Outcome& outcome) {
  const auto index = static_cast<size_t>(outcome.number - kFirstLimit);
  if (outcome.status != Status::kFull || index >= limits.size()) return;
  const std::string text =
      fmt::format("{:?} has reached its limit of {}", limits[index].prefix, limits[index].amount);
  outcome.value = Value::copy_of(text);
}

}  // namespace

void Origin::submit(CallId id, Call&& call, Time began) {
  const Op op = call.op;
  call.retry_for = std::min(call.retry_for, kLongestTimeout);
  if (op == Op::kSettle && !call.author) {
    return tickets_.settle(id, call.argument, began + time_allowed(call),
                           is_patient(call.retry_for));
  }
  if (is_too_late(call, context_)) return context_.host.complete(id, {Status::kClosed});
  if (!names_key(op) && call.target >= context_.layout().size()) {
    return context_.host.complete(id, {Status::kInvalid});
  }
  if (pending_like(op) >= most_pending(call, *context_.view)) {
    return context_.host.complete(id, {Status::kUnavailable});
  }
  if (lacks_memory_for(call)) {
    context_.count("call_without_memory");
    return context_.host.complete(id, {status_without_memory(call)});
  }
  if (is_user_call(op)) ++(is_write(op) ? context_.stats.writes : context_.stats.reads);

  const RangeId range =
      names_key(op) || call.author ? context_.layout().range_of(call.key) : RangeId{call.target};
  const Time deadline = began + time_allowed(call);
  Pending pending{id, std::move(call), range, began, deadline};
  if (is_lost(pending)) return report(pending, {.status = Status::kUnavailable, .is_lost = true});
  if (predates_reset(pending)) {
    return report(pending, op == Op::kSettle
                               ? Outcome{.status = Status::kInvalid, .number = kTakenByReset}
                               : Outcome{Status::kUnavailable});
  }
  if (!is_write(op)) {
    pending.key_kind = AnswerSizes::kind_of(pending.call);
    pending.is_light_read = gate_.expects_light_answer(pending.key_kind);
  }
  pending.waited_before = refusals_.take(pending.call, began - context_.lateness.at(context_.now));
  pending.goes_ahead = pending.call.is_alone || pending.waited_before > Duration{};
  if (!may_await_range(pending)) return report(pending, {Status::kUnavailable});
  if (op == Op::kWait) checks_.on_begun(pending.call.key.size());
  const uint64_t number = draw_number();
  if (is_write(op) && pending.call.value.is_block())
    return await_upload(number, std::move(pending));
  pass_gate(number, std::move(pending));
}

void Origin::pass_gate(uint64_t number, Pending&& pending) {
  const Op op = pending.call.op;
  std::optional<CallGate::Permit> permit;
  if (goes_to_rank(op) || is_of_cut(op) || saves_unserved(pending)) {
    permit.emplace();  // These must work while the job is overloaded.
  } else if (context_.now < std::min(pending.deadline, give_up_at(pending))) {
    permit = gate_.request(demand_of(number, pending));
  } else {
    gate_.enqueue(demand_of(number, pending));
  }
  if (permit) return start(number, std::move(pending), std::move(*permit));
  note_number(number, pending);
  if (unsent_.size() < kMostPassingWindow) watch_for_lateness(number, pending);
  unsent_.emplace(number, std::move(pending));
}

Duration Origin::time_allowed(Call& call) const {
  const Duration usual = context_.settings.call_deadline;
  call.timeout = std::clamp(call.timeout, {}, kLongestTimeout);
  if (call.op == Op::kWait && call.timeout <= kPromisedBound) {
    call.timeout = std::min(call.timeout, kLongestShortWait);
  }
  if (is_patient(call.retry_for)) return call.timeout + call.retry_for;
  if (call.op == Op::kWait || call.op == Op::kRestore) return std::max(usual, call.timeout);
  return call.timeout > Duration{} ? std::min(usual, call.timeout) : usual;
}

void Origin::cancel(CallId id) {
  const auto found = numbers_.find(id);
  if (found == numbers_.end()) return tickets_.give_up(id);
  const uint64_t number = found->second;
  Pending& pending = find(number);
  pending.call.op == Op::kWait ? finish(number, {Status::kCancelled}) : expire(number, pending);
}

void Origin::note_number(uint64_t number, const Pending& pending) {
  if (can_be_cancelled(pending.call)) numbers_[pending.id] = number;
}

// Calls to ranges that are down must not take up the memory for calls, or the places of a batch.
bool Origin::may_await_range(Pending& pending) {
  return context_.view->serves(pending.range) || start_awaiting(pending);
}

bool Origin::start_awaiting(Pending& pending) {
  const Call& call = pending.call;
  if (!is_user_call(call.op) || can_be_cancelled(call) || pending.awaits_range) return true;
  const uint64_t bytes = call.key.size() + call.value.size();
  if (awaiting_calls_ >= kMostAwaitingCalls ||
      awaiting_bytes_ + bytes > context_.settings.memory_budget / kBudgetPerAwaitingByte) {
    context_.count("call_shed_for_down_range");
    return false;
  }
  pending.awaits_range = true;
  ++awaiting_calls_;
  awaiting_bytes_ += bytes;
  return true;
}

void Origin::stop_awaiting(Pending& pending) {
  if (!std::exchange(pending.awaits_range, false)) return;
  --awaiting_calls_;
  awaiting_bytes_ -= pending.call.key.size() + pending.call.value.size();
}

// Such a call goes round the gate, which holds all others of a range that does not serve.
bool Origin::saves_unserved(const Pending& pending) const {
  return is_of_snapshot(pending.call.op) && context_.view->is_saved_unserved(pending.range);
}

// A restore and a settle wait for the range to be reset.
bool Origin::is_lost(const Pending& pending) const {
  const Op op = pending.call.op;
  return (is_user_call(op) || op == Op::kScan) && context_.view->is_lost(pending.range);
}

// A reset loses the range's records of writes. So an earlier write must not be sent again, or it
// could happen twice, and a settle can no longer learn whether it happened.
bool Origin::predates_reset(const Pending& pending) const {
  const Call& call = pending.call;
  if (!is_write(call.op) || call.op == Op::kRestore) return false;
  const RangeState& range = context_.view->range(pending.range);
  return call.author ? range.was_reset_after(call.author->granted_in)
                     : pending.attempts > 0 && pending.generation < range.emptied;
}

size_t Origin::pending_like(Op op) const {
  return op == Op::kWait ? checks_.waits() : sent_.size() + unsent_.size() - checks_.waits();
}

bool Origin::lacks_memory_for(const Call& call) const {
  if (call.value.is_refused()) return true;
  const SpareMemory spare = context_.host.spare_memory();
  const size_t alike = pending_like(call.op);
  if (spare.critical) return call.value.size() > 0 || alike >= kPendingIfCritical;
  // A map doubles, and needs both tables while it does.
  const size_t all = sent_.size() + unsent_.size();
  return alike >= kPendingOnReserve && spare.bytes < 4 * sizeof(Pending) * all;
}

CallGate::Demand Origin::demand_of(uint64_t number, const Pending& pending) {
  const Call& call = pending.call;
  const bool writes = is_write(call.op);
  return {.number = number,
          .began = pending.began,
          .seniority = pending.seniority(),
          .deadline = pending.deadline,
          .range = pending.range,
          .key_bytes = static_cast<uint32_t>(call.key.size()),
          .value_bytes =
              writes ? static_cast<uint32_t>(pending.sent_value_bytes()) : pending.answer_bytes,
          .is_write = writes,
          .key_kind = pending.key_kind,
          .is_light_read = pending.is_light_read,
          .goes_ahead = pending.goes_ahead,
          .must_try = call.op == Op::kWait || call.op == Op::kSettle,
          .is_patient = is_patient(call.retry_for)};
}

Origin::Pending& Origin::find(uint64_t number) {
  const auto found = sent_.find(number);
  return found != sent_.end() ? found->second : unsent_.at(number);
}

std::optional<Origin::Read> Origin::read_of(uint64_t number) const {
  const auto found = sent_.find(number);
  if (found == sent_.end()) return std::nullopt;
  const Pending& pending = found->second;
  const bool is_wait = pending.is_lasting_wait();
  return Read{pending.range, (is_wait ? context_.now : pending.began) - pending.waited_before,
              pending.deadline,
              pending.waited_before <= Duration{} && !can_be_cancelled(pending.call), is_wait};
}

void Origin::on_admitted(uint64_t number, CallGate::Permit permit) {
  if (auto first = unsent_.extract(number)) {
    return start(draw_number(), std::move(first.mapped()), std::move(permit));
  }
  Pending& pending = sent_.at(number);
  context_.count(pending.is_lasting_wait() ? "wait_checked" : "call_sent_again");
  leave_line(pending);
  pending.permit = std::move(permit);
  send(number, pending);
}

void Origin::start(uint64_t number, Pending&& pending, CallGate::Permit permit) {
  Pending& sent = sent_.emplace(number, std::move(pending)).first->second;
  if (is_write(sent.call.op)) open_writes_.emplace(sent.range, number);
  note_number(number, sent);
  stop_awaiting(sent);
  sent.permit = std::move(permit);
  due_at_ = std::min(due_at_, give_up_at(sent));
  send(number, sent);
}

Request Origin::request_of(uint64_t number, const Pending& pending) const {
  const View& view = *context_.view;
  const Call& call = pending.call;
  Request request{
      .path = {.origin = context_.self, .number = number, .credit = pending.permit.credit},
      .target = pending.target,
      .range = pending.range,
      .generation = pending.generation,
      .op = call.op,
      .key = call.key,
      .value = pending.is_commit() ? Value{} : call.value,
      .argument = call.argument,
      .hold = pending.is_held() ? pending.hold : uint8_t{0},
      .upload = pending.transfer,
      // Hops serve the oldest first too.
      .began = pending.seniority()};
  request.path.deputy = deputies_.ballot_in(pending.range);
  if (pending.answer_bytes >= kLargeValueBytes) request.path.sharing = Sharing::kAlone;
  // One failure is no reason: when a reader in mid-chain dies, all behind it fail once.
  if (pending.failed_pulls >= 2) request.path.sharing = Sharing::kDirect;
  request.path.by_hops = !is_write(call.op) && doubts_link_to_target(pending);
  if (view.codes_blocks() && pending.detours == 0) {
    request.path.coder = coder_for(context_, request.path, pending.waited_before > Duration{});
  }
  if (call.op != Op::kWait && call.op != Op::kSettle) request.expires = give_up_at(pending);
  if (is_write(call.op)) {
    request.epoch = view.epoch();
    request.released = open_writes_.lower_bound({pending.range, 0})->second;
    if (request.expires != kNever && !pending.is_transfer) {
      request.expires -= std::min(way_back_of(pending.has_grace(), context_),
                                  (request.expires - context_.now) / 2);
    }
  }
  request.note_departure(context_.now);
  if (call.author) {
    request.guest = call.author->id;
    request.life = call.author->life;
    request.released = call.author->released;
  }
  return request;
}

void Origin::send(uint64_t number, Pending& pending) {
  const View& view = *context_.view;
  const Call& call = pending.call;
  pending.state = State::kOut;
  pending.had_setback = false;
  pending.sent = context_.now;
  pending.retry_at = kNever;
  if (goes_to_rank(call.op)) {
    pending.target = Rank{call.target};
  } else {
    pending.generation = view.range(pending.range).generation;
    const std::optional<Member> primary = view.primary(pending.range);
    // Only a view can change this.
    if (!primary || !(view.serves(pending.range) || saves_unserved(pending))) return;
    const bool is_here = is_export(call.op) && keeps_cut(pending.range, call.key);
    pending.target = is_here ? context_.self.rank : leader_for(pending);
  }

  watch_for_lateness(number, pending);
  if (send_as_walk(number, pending)) return;
  Request request = request_for(number, pending);
  retry_by(pending, context_.now + backstop(pending));
  hand_on(std::move(request), pending);
}

Request Origin::request_for(uint64_t number, Pending& pending) {
  const Call& call = pending.call;
  if (is_write(call.op)) note_attempt(pending);
  Request request = request_of(number, pending);
  const bool follows_upload = pending.is_commit() && pending.attempts == 1;
  if (is_user_call(call.op) && !pending.is_lasting_wait() && !follows_upload) {
    ++context_.stats.requests_sent;
  }
  return request;
}

bool Origin::doubts_link_to_target(const Pending& pending) const {
  if (pending.detours == 0) return false;
  return context_.last_heard(context_.view->member(pending.target)) < context_.now - kHoldUp;
}

void Origin::hand_on(Request&& request, Pending& pending) {
  const bool is_own = pending.target == context_.self.rank;
  const bool needs_hop = request.path.by_hops;
  const bool goes_straight = pending.is_block() || pending.transfer != 0;
  pending.first_hop = is_own || (goes_straight && pending.detours == 0 && !needs_hop)
                          ? pending.target
                          : router_.first_hop(pending.target, pending.detours);
  // That is the very link in doubt.
  if (needs_hop && !is_own && pending.first_hop == pending.target) {
    pending.first_hop = router_.first_hop(pending.target, ++pending.detours);
  }
  if (needs_hop && !is_own) {
    pending.first_hop =
        heard_hop(context_, router_, pending.target, pending.detours).value_or(pending.first_hop);
    if (names_key(pending.call.op))
      pending.first_hop = follower_as_hop(context_, pending.range, pending.waited_before)
                              .value_or(pending.first_hop);
  }
  if (is_own) {
    if (pending.is_block()) *pending.has_left = true;
    own.push_back(std::move(request));
  } else if (request.value.large()) {
    const Time expires = request.expires;
    blocks_.send(context_.view->member(pending.first_hop), std::move(request),
                 pending.permit.credit, expires);
    if (pending.is_block()) blocks_.watch(pending.call.value, pending.has_left);
  } else {
    wait_links_.on_sent(pending.first_hop, request);
    context_.send(pending.first_hop, std::move(request));
  }
}

// A write goes as a block in all of its attempts, or in none. They offer it under one name, so a
// holder that has it already does not pull it again.
void Origin::note_attempt(Pending& pending) {
  const bool is_first = ++pending.attempts == 1;
  if (pending.sent_value_bytes() < kLargeValueBytes) return;
  const auto size = static_cast<uint32_t>(pending.call.value.size());
  if (is_first && size > pending.permit.credit) {
    pending.has_left = blocks_.make_watcher(pending.call.value);
  }
  pending.permit.credit = pending.is_block() ? 0 : size;
}

void Origin::on_offered(uint64_t number) {
  const auto found = sent_.find(number);
  if (found == sent_.end() || found->second.state == State::kQueued) return;
  Pending& pending = found->second;
  gate_.on_heard(pending.permit);
  leave_line(pending);
  pending.state = State::kStreaming;
  pending.retry_at = kNever;
}

void Origin::on_part(uint64_t number, const AnswerPart& part) const {
  const auto found = sent_.find(number);
  if (found != sent_.end()) context_.host.foresee_part(found->second.id, part);
}

void Origin::on_held(Pending& pending) {
  if (pending.state != State::kOut || pending.had_setback) return;
  gate_.set_aside(pending.permit);
  pending.was_held = true;
  pending.retry_at = kNever;
  retry_by(pending, context_.now + context_.settings.call_deadline);
}

// A range with no holder is down for the keys that it lacks. Its primary ends their writes itself.
void Origin::on_refused(uint64_t number, Pending& pending) {
  const bool awaits_holder =
      !is_write(pending.call.op) && context_.view->range(pending.range).holders.empty();
  // Slow start must let more follow, or they would wait unsent and so escape the bound.
  if (awaits_holder) gate_.on_heard(pending.permit);
  if (awaits_holder && !start_awaiting(pending)) return finish(number, {Status::kUnavailable});
  note_setback(pending);
}

void Origin::on(Reply&& reply) {
  if (rest_checks_.on(reply)) return;
  const uint64_t number = reply.path.number;
  const auto found = sent_.find(number);
  if (found == sent_.end()) return hedges_.on_stray_answer(reply.path);
  Pending& pending = found->second;
  const Op op = pending.call.op;
  Outcome& outcome = reply.outcome;
  // A write that has become a settle was late, and may well have been heavy.
  const uint64_t bytes = op == Op::kSettle ? Precedence::kLeastHeldBytes
                                           : pending.call.value.size() + outcome.value.size();
  context_.precedence.on_reply({pending.range, is_write(op), bytes},
                               milliseconds(reply.path.rest_ms), context_.now);
  if (reply.verdict == Verdict::kUploaded) return on_uploaded(pending);
  if (reply.verdict == Verdict::kHedgeTaken) return on_hedge_taken(number, pending);
  if (reply.verdict == Verdict::kMoved) {
    if (reply.path.deputy > 0) note_leader(pending, reply);
    return on_moved(number, pending);
  }
  if (pending.is_transfer && pending.state == State::kStreaming &&
      reply.verdict == Verdict::kRefused) {
    return;  // That attempt was one too many.
  }
  // The reply's epoch fetches any view that this rank lacks.
  if (reply.verdict == Verdict::kRefused) return on_refused(number, pending);
  if (reply.verdict == Verdict::kHeld) return on_held(pending);
  if (reply.verdict == Verdict::kStreaming) return;
  if (reply.verdict == Verdict::kNeedsRound || reply.verdict == Verdict::kImpassable) {
    return on_walk_stopped(number, pending, reply.verdict == Verdict::kImpassable);
  }
  if (reply.verdict == Verdict::kDropped) {
    if (pending.attempts > 1) return;
    context_.count("block_write_dropped");
    outcome = {Status::kCancelled};
  }
  if (reply.verdict == Verdict::kOversize) {
    if (pending.state == State::kQueued) return;
    pending.failed_pulls += static_cast<uint8_t>(pending.state == State::kStreaming);
    pending.answer_bytes = std::min<uint64_t>(outcome.number, kLargeValueBytes);
    gate_.on_read(pending.permit, pending.key_kind,
                  std::clamp<int64_t>(outcome.number, 0, kMaxValueBytes));
    return queue_again(number, pending);
  }
  on_answered(number, pending, std::move(reply));
}

void Origin::on_answered(uint64_t number, Pending& pending, Reply&& reply) {
  const Op op = pending.call.op;
  Outcome& outcome = reply.outcome;
  repeats_.on_answer();
  note_leader(pending, reply);
  time_answer(pending, reply);
  if (outcome.value.large()) doubt_silent_link(pending);
  note_for_walks(pending, reply);
  if (is_write(op)) {
    pending.was_below_floor = is_refused_below_floor(outcome);
    gate_.on_written(pending.permit);
  } else if (!pending.is_held()) {
    gate_.on_read(pending.permit, pending.key_kind, outcome.value.size());
  }
  if (op == Op::kWait && outcome.status == Status::kTimeout) return on_not_yet(number, pending);
  // The write's block lacks fragments for now. Only this settle can ever resolve its ticket.
  if (outcome.status == Status::kUnknown && pending.is_reported && !pending.call.author) {
    pending.retry_at = kNever;
    return retry_by(pending, context_.now + kResendBackstop);
  }
  restate_if_never_done(op, outcome);
  // A new primary cancels a commit for want of its upload, which is no reason to end the call.
  const bool goes_on =
      is_patient(pending.call.retry_for) || (pending.is_commit() && !pending.was_below_floor &&
                                             !context_.view->range(pending.range).holders.empty());
  if (outcome.status == Status::kUnavailable && goes_on && !outcome.is_lost) {
    return is_write(op) ? on_cancelled(number, pending) : note_setback(pending);
  }
  // The caller may keep its values for ever, and the reserve is for what cannot be refused.
  if (is_user_call(op) && outcome.value.size() > 0 && context_.host.spare_memory().critical) {
    outcome = {Status::kUnavailable};
  }
  finish(number, std::move(outcome));
}

void Origin::finish(uint64_t number, Outcome&& outcome) {
  auto node = sent_.extract(number);
  const bool was_sent = !node.empty();
  if (!was_sent) node = unsent_.extract(number);
  Pending& pending = node.mapped();
  if (pending.state == State::kQueued) gate_.withdraw(demand_of(number, pending));
  gate_.abandon(pending.permit);
  hedges_.on_ended(number);
  stop_awaiting(pending);
  if (was_sent && is_write(pending.call.op)) open_writes_.erase({pending.range, number});
  if (can_be_cancelled(pending.call)) numbers_.erase(pending.id);
  if (pending.call.op == Op::kWait) {
    checks_.on_ended(pending.call.key.size());
    leave_line(pending);
  }
  if (outcome.status == Status::kInvalid && predates_reset(pending)) outcome.number = kTakenByReset;
  name_limit(context_.settings.limits, outcome);
  if (pending.is_transfer) {
    withdraw_transfer(pending);
    uploads_.on_transfer_ended(pending.upload);
  } else if (!pending.is_reported) {
    report(pending, std::move(outcome));
  } else if (outcome.status != Status::kUnknown && !pending.call.author) {
    tickets_.resolve(number, outcome);
  }
}

void Origin::add_to(Stats& stats) const {
  constexpr Duration kSlow = milliseconds(250);
  const auto note = [&](const Pending& pending, uint32_t& count) {
    const Duration age = context_.now - pending.began;
    if (!is_user_call(pending.call.op) || pending.call.op == Op::kWait || pending.is_transfer ||
        age < kSlow)
      return;
    ++count;
    std::tie(stats.slowest, stats.slowest_range) =
        std::max(std::pair(stats.slowest, stats.slowest_range), std::pair(age, pending.range));
  };
  for (const auto& [number, pending] : sent_) note(pending, stats.slow_sent);
  for (const auto& [number, pending] : unsent_) note(pending, stats.slow_unsent);
}

void Origin::report(const Pending& pending, Outcome&& outcome) {
  if (pending.was_below_floor && outcome.status == Status::kUnavailable) {
    outcome.number = kBelowFloor;
  }
  const bool has_failed =
      outcome.status == Status::kUnavailable || outcome.status == Status::kUnknown;
  if (pending.upload != 0)
    uploads_.on_call_ended(pending.upload, pending.is_commit() && !has_failed);
  if (has_failed) {
    refusals_.note(pending.call, pending.waited_before + (context_.now - pending.began),
                   context_.now);
  }
  if (is_user_call(pending.call.op)) {
    context_.meter.on_end(pending.call, outcome, context_.now - pending.began);
  }
  context_.host.complete(pending.id, std::move(outcome));
}

}  // namespace holdfast::core
