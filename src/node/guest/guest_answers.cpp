// What a guest does with its gateway's answers: it pulls their values, or makes the calls again.
#include "node/guest/guest.h"
#include "wire/late_answer.h"

namespace holdfast::core {
namespace {

uint64_t value_size_of(const GuestOutcome& answer, const GuestFlight& flight) {
  if (flight.parts) return flight.parts->size();
  return std::max<uint64_t>({answer.outcome.value.size(), answer.withheld_bytes,
                             answer.value.value_or(BlockHandle{}).size});
}

}  // namespace

bool Guest::must_wait_on(const Pending& pending, const Outcome& outcome) const {
  // The gateway may have been given only the rest of a long wait, and have taken it for a short
  // one.
  const bool has_time = pending.call.timeout > kPromisedBound &&
                        reactor_.now() < after(pending.began, pending.call.timeout);
  // To fetch a value that was withheld, it had only a call's time.
  const bool has_missed_value =
      pending.answer_bytes > 0 && outcome.status == Status::kUnavailable && !outcome.is_lost;
  return pending.call.op == Op::kWait &&
         (outcome.status == Status::kTimeout ? pending.answer_bytes > 0 || has_time
                                             : has_missed_value && has_time);
}

// The last page of a range is short, so a scan's guess falls slowly.
void Guest::note_size(const Call& call, uint64_t answer_bytes) {
  if (call.op == Op::kGet) answer_sizes_.note(call, answer_bytes);
  if (call.op == Op::kScan) page_bytes_ = std::max(answer_bytes, page_bytes_ * 3 / 4);
}

void Guest::on_answer(GuestOutcome&& answer) {
  const CallId id = answer.number;
  const bool is_pulled = answer.value || answer.digest_of_parts != 0;
  const auto found = pending_.find(id);
  if (found == pending_.end()) {
    if (answer.value) link_->decline(*answer.value);
    if (is_pulled) gateway_->send(GuestDone{id});
    return;
  }
  Pending& pending = found->second;
  const Op op = pending.call.op;
  const Status status = answer.outcome.status;
  if (answer.is_stopped) {
    pending.is_settling = true;
    return send_again(id);
  }
  GuestFlight& flight = pending.flight;
  flight.digest_of_parts = answer.digest_of_parts;
  if (answer.digest_of_parts == 0) flight.parts.reset();
  if (status == Status::kOk || status == Status::kNotFound) {
    note_size(pending.call, value_size_of(answer, flight));
  }
  flight.is_out = is_pulled;
  // From a settle, "unavailable" would be taken to mean that the write never happened.
  const bool untold = op == Op::kSettle && status == Status::kUnavailable;
  const bool waits_on = must_wait_on(pending, answer.outcome);
  if (tries_again(id, answer.outcome)) return;
  if (answer.value) {
    pending.answer = std::move(answer.outcome);
    pull_answer(id, *answer.value);
  } else if (flight.parts) {
    pending.answer = std::move(answer.outcome);
    review_parts(id, BlockReceiver::Arrival::kLost);
  } else if (answer.withheld_bytes > 0 || waits_on) {
    land(pending);
    pending.answer_bytes = answer.withheld_bytes;
    line(answer.withheld_bytes >= kLargeValueBytes).push(id, pending.call.is_alone);
  } else if (untold || (status == Status::kUnknown && is_write(op))) {
    give_up(id);
  } else {
    finish(id, std::move(answer.outcome));
  }
}

// The gateway does the waiting that retry_for asks for. Only the guest can give a write that was
// cancelled a new name. Returns whether the outcome has been dealt with.
bool Guest::tries_again(CallId id, const Outcome& outcome) {
  Pending& pending = pending_[id];
  Call& call = pending.call;
  const Status status = outcome.status;
  const bool is_refused = status == Status::kUnavailable && !outcome.is_lost;
  if (!is_patient(call.retry_for) && !pending.is_settling) return false;
  pending.was_below_floor = is_refused_below_floor(outcome);
  if (pending.is_settling && status != Status::kCancelled && !is_refused) {
    // These are about the settle, and would be taken to mean that the write never happened.
    const bool untold =
        status == Status::kUnavailable || status == Status::kInvalid || status == Status::kClosed;
    if (untold) give_up(id);
    return untold;
  }
  if (!pending.is_settling && !is_refused) return false;
  if (!pending.is_settling || status == Status::kCancelled) {
    if (const auto author = std::exchange(call.author, {})) release_write(author->id);
    pending.is_settling = false;
  }
  send_again(id);
  return true;
}

// With too little time for another try, the call waits for its deadline.
void Guest::send_again(CallId id) {
  Pending& pending = pending_[id];
  land(pending);
  pending.answer.reset();
  if (reactor_.now() + kCallDeadline / 2 >= pending.deadline) return;
  line(pending.call.value.large()).push_front(id, pending.call.is_alone);
}

void Guest::pull_answer(CallId id, const BlockHandle& handle) {
  Pending& pending = pending_[id];
  pending.flight.block = handle.block;
  const auto is_wanted = [this, id, block = handle.block] {
    const auto found = pending_.find(id);
    return found != pending_.end() && found->second.flight.block == block;
  };
  const auto on_arrival = [=, this](const Value& value, BlockReceiver::Arrival arrival) {
    if (arrival != BlockReceiver::Arrival::kBegun && is_wanted()) on_pulled(id, value, arrival);
  };
  // A wait may time out at any moment of the transfer. That is no error, and no sign of overload.
  const Time deadline = after(pending.deadline, is_long_wait(pending.call) ? kGuestDeadline : 0s);
  if (!link_->fetch(handle,
                    {.deadline = deadline, .is_wanted = is_wanted, .on_arrival = on_arrival})) {
    give_up(id);
  }
}

void Guest::pull_part(const GuestPart& part) {
  const auto found = pending_.find(part.number);
  if (found == pending_.end() || part.whole_size > kMaxValueBytes) {
    return link_->decline(part.bytes);
  }
  Pending& pending = found->second;
  pending.has_had_parts = true;
  std::shared_ptr<JoinedParts>& parts = pending.flight.parts;
  if (!parts) parts = std::make_shared<JoinedParts>(part.whole_size);
  const std::weak_ptr weak = parts;
  const auto on_arrival = [=, this](const Value& value, BlockReceiver::Arrival arrival) {
    if (arrival == BlockReceiver::Arrival::kBegun || weak.expired()) return;
    weak.lock()->add(part.offset, value);
    review_parts(part.number, arrival);
  };
  const auto place = [=] {
    return weak.expired() ? Value() : weak.lock()->place_for(part.offset, part.bytes.size);
  };
  if (!link_->fetch(part.bytes, {.deadline = pending.deadline,
                                 .is_wanted = [weak] { return !weak.expired(); },
                                 .on_arrival = on_arrival,
                                 .place = place})) {
    parts->add(part.offset, Value::refused(part.whole_size));
  }
}

// `arrival` is the cause, if a part has failed.
void Guest::review_parts(CallId id, BlockReceiver::Arrival arrival) {
  const GuestFlight& flight = pending_[id].flight;
  if (flight.digest_of_parts == 0 || !flight.parts->has_ended()) return;
  on_pulled(id, flight.parts->take(flight.digest_of_parts), arrival);
}

void Guest::on_pulled(CallId id, const Value& value, BlockReceiver::Arrival arrival) {
  Pending& own = pending_[id];
  // The caller may keep its values for ever, so they must not use up the reserve.
  if (value.is_refused() || reserve::is_critical()) {
    if (!is_patient(own.call.retry_for) && arrival != BlockReceiver::Arrival::kLost) {
      const bool is_late = arrival == BlockReceiver::Arrival::kTooLate && !job_ended_;
      return is_late ? finish(id, late_answer(value.size())) : give_up(id);
    }
    gateway_->send(GuestDone{id});
    return send_again(id);
  }
  Outcome outcome = own.answer.value_or(Outcome{});
  outcome.value = value;
  finish(id, std::move(outcome));
}

}  // namespace holdfast::core
