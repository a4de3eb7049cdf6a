// When a gateway makes a guest's call: once its range serves, there is room, and the guest runs.
#include <algorithm>

#include "node/guest/gateway.h"
#include "protocol/flow/intake.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

// The room also changes with the store, and a guest that has some may stop.
constexpr Duration kGuestRoomReviewPeriod = milliseconds(20);

bool changes_data(const Call& call) { return call.author && call.op != Op::kSettle; }

uint64_t large_bytes_of(const GuestCall& request) {
  if (request.value) return request.value->size;
  if (request.call.value.large()) return request.call.value.size();
  return request.answer_bytes >= kLargeValueBytes ? request.answer_bytes : 0;
}

uint64_t kept_bytes_of(const GuestCall& request) {
  return charge_for(false, request.call.key.size(), request.call.value.size());
}

bool within_limits(const GuestCall& request) {
  const Call& call = request.call;
  return ((!names_key(call.op) && !call.author) || call.key.size() <= kMaxKeyBytes) &&
         std::max<uint64_t>(call.value.size(), large_bytes_of(request)) <= kMaxValueBytes &&
         (!request.value || request.value->size >= kLargeValueBytes);
}

// A get that waits for its range must not keep room once its guest has gone.
bool ends_with_its_guest(const Call& call, uint64_t reserved) {
  return call.op == Op::kWait ||
         (call.op == Op::kGet && reserved > 0 && is_patient(call.retry_for));
}

}  // namespace

void Gateway::on_call(const ClientPtr& guest, GuestCall&& request) {
  if (!within_limits(request)) {
    return answer(guest, GuestOutcome{request.number, {Status::kInvalid}});
  }
  if (request.call.op == Op::kGuest && request.call.target == kOwnGateway) {
    guest->name = request.call.argument;
    return answer(guest, GuestOutcome{request.number, {.value = encode_value(self_)}});
  }
  if (view_().has_replaced(request.life)) return turn_down(guest, request, Status::kClosed);
  if (request.life) guest->life = request.life;
  if (request.life && view_().has_yet_to_admit(request.life)) machine_.admit(*request.life);
  if (request.call.op == Op::kJoin) guest->joining_until = reactor_.now() + 2 * kPromisedBound;
  take_in(guest, std::move(request));
}

void Gateway::take_in(const ClientPtr& guest, GuestCall&& request) {
  const Duration longest =
      std::clamp<Duration>(request.call.retry_for, kPromisedBound, std::chrono::years(10));
  const Time began = reactor_.now() - std::clamp<Duration>(request.waited, 0s, longest);
  const uint64_t number = request.number;
  if (request.call.value.is_refused()) return answer(guest, GuestOutcome{number, {Status::kFull}});
  const bool is_held = is_down(request) && held_bytes_ < machine_.room();
  if (!is_held && view_().has_yet_to_admit(request.life)) {
    return turn_down(guest, request, Status::kUnavailable);
  }
  const bool may_wait = is_held || may_lack_key(request.call);
  const Time deadline = began + (is_patient(request.call.retry_for) ? longest : kCallDeadline);
  if (!is_held && large_bytes_of(request) == 0) {
    submit(guest, {std::move(request), began, deadline}, 0);
    if (may_wait) answer(guest, GuestHeld{number});
    return;
  }
  if (guest->asked.contains(number)) return;
  const bool is_one_too_many =
      is_held && guest->held_calls >= kMostAwaitingCalls && !is_patient(request.call.retry_for);
  if (is_held) {
    held_bytes_ += kept_bytes_of(request);
    ++guest->held_calls;
    held_.emplace(deadline, Waiting{guest, number});
  } else {
    await_room(guest, number);
  }
  guest->asked[number] = {std::move(request), began, deadline, is_held};
  if (may_wait) answer(guest, GuestHeld{number});
  if (is_one_too_many && guest->asked.contains(number)) refuse(guest, number, Status::kUnavailable);
}

void Gateway::turn_down(const ClientPtr& guest, const GuestCall& request, Status status) {
  if (request.value) guest->link.decline(*request.value);
  answer(guest, GuestOutcome{request.number, {status}});
}

// A range that serves with fillers alone is down for the keys that they lack. This rank bounds the
// reads that wait for those, so they need not count against their guest's allowance. Writes wait
// only with retry_for, and a plain put needs no old value.
bool Gateway::may_lack_key(const Call& call) const {
  const bool is_waiting_write =
      is_write(call.op) && call.op <= Op::kAdd && call.op != Op::kPut && is_patient(call.retry_for);
  if (call.op != Op::kGet && !is_waiting_write) return false;
  const View& view = view_();
  return view.range(view.layout().range_of(call.key)).holders.empty();
}

void Gateway::stop_holding(Client& guest, Asked& asked) {
  if (!std::exchange(asked.is_held, false)) return;
  held_bytes_ -= kept_bytes_of(asked.request);
  --guest.held_calls;
}

bool Gateway::is_down(const GuestCall& request) const {
  if (view_().has_yet_to_admit(request.life)) return true;
  const Call& call = request.call;
  if (call.op > Op::kAdd || call.op == Op::kWait) return false;
  const View& view = view_();
  if (view.is_sealed() && is_write(call.op)) return true;
  const RangeId range = view.layout().range_of(call.key);
  return !view.serves(range) && !view.is_lost(range);
}

Gateway::Asked Gateway::take(Client& guest, uint64_t number) {
  Asked asked = std::move(guest.asked.extract(number).mapped());
  stop_holding(guest, asked);
  guest.parked.erase(number);
  if (asked.request.value && !asked.is_fetching) guest.link.decline(*asked.request.value);
  release(guest, number);
  return asked;
}

void Gateway::refuse(const ClientPtr& guest, uint64_t number, Status status) {
  take(*guest, number);
  answer(guest, GuestOutcome{number, {status}});
}

// Returns whether a call was made.
bool Gateway::review_held() {
  const bool is_new_view = std::exchange(held_in_, view_().epoch()) != view_().epoch();
  bool has_work = false;
  for (auto entry = held_.begin(); entry != held_.end();) {
    const bool is_late = reactor_.now() >= entry->first;
    if (!is_late && !is_new_view) break;
    const ClientPtr guest = entry->second.guest.lock();
    const uint64_t number = entry->second.number;
    if (guest && guest->asked.contains(number) && guest->asked[number].is_held) {
      Asked& asked = guest->asked[number];
      if (is_late) {
        refuse(guest, number, Status::kUnavailable);
      } else if (is_down(asked.request)) {
        ++entry;
        continue;
      } else if (large_bytes_of(asked.request) == 0) {
        submit(guest, take(*guest, number), 0);
        has_work = true;
      } else {
        stop_holding(*guest, asked);
        await_room(guest, number);
      }
    }
    entry = held_.erase(entry);
  }
  return has_work;
}

void Gateway::await_room(const ClientPtr& guest, uint64_t number) {
  waiting_.push_back({guest, number});
  waiting_due_ = reactor_.now();
}

// Returns whether a call has got its room. One that finds none does not hold up those behind it.
bool Gateway::review_waiting() {
  const Time now = reactor_.now();
  const uint64_t room = machine_.room();
  bool has_work = false;
  waiting_due_ = kNever;
  for (Waiting& each : std::exchange(waiting_, {})) {
    const ClientPtr guest = each.guest.lock();
    const uint64_t number = each.number;
    if (!guest || !guest->asked.contains(number) || guest->parked.contains(number)) continue;
    const Asked& asked = guest->asked[number];
    if (asked.is_held || asked.is_fetching) continue;
    if (now >= asked.deadline) {
      refuse(guest, number, Status::kUnavailable);
    } else if (room_.admits(guest->sharer, large_bytes_of(asked.request), room)) {
      admit(guest, number);
      has_work = true;
    } else {
      waiting_due_ = std::min({waiting_due_, asked.deadline, now + kGuestRoomReviewPeriod});
      waiting_.push_back(std::move(each));
    }
  }
  if (!waiting_.empty() && room_.bytes() >= room) dismiss_a_stopped_guest();
  return has_work;
}

void Gateway::admit(const ClientPtr& guest, uint64_t number) {
  Asked& asked = guest->asked[number];
  const uint64_t bytes = large_bytes_of(asked.request);
  const std::optional<BlockHandle> handle = asked.request.value;
  if (!handle) return submit(guest, take(*guest, number), bytes);
  hold(*guest, number, bytes);
  asked.is_fetching = true;
  const auto is_wanted = [number, block = handle->block, own = guest.get()] {
    const auto found = own->asked.find(number);
    return found != own->asked.end() && found->second.is_fetching &&
           found->second.request.value->block == block;
  };
  const auto on_arrival = [=, this, weak = std::weak_ptr(guest)](const Value& value,
                                                                 BlockReceiver::Arrival arrival) {
    if (arrival == BlockReceiver::Arrival::kBegun || !is_wanted()) return;
    on_value(weak.lock(), number, value, arrival == BlockReceiver::Arrival::kWhole);
  };
  note_transfers(guest);
  if (!guest->link.fetch(*handle, {.deadline = asked.deadline,
                                   .is_write = true,
                                   .is_wanted = is_wanted,
                                   .on_arrival = on_arrival})) {
    refuse(guest, number, Status::kInvalid);
  }
}

void Gateway::on_value(const ClientPtr& guest, uint64_t number, const Value& value,
                       bool has_arrived) {
  if (value.is_refused()) {
    return refuse(guest, number, has_arrived ? Status::kFull : Status::kUnavailable);
  }
  Asked asked = take(*guest, number);
  asked.request.value.reset();
  asked.request.call.value = value;
  submit(guest, std::move(asked), value.size());
}

void Gateway::on_done(Client& guest, uint64_t number) {
  if (const auto wait = guest.waits.extract(number)) abandoned_.push_back(wait.mapped());
  release(guest, number);
  if (!guest.asked.contains(number)) return;
  const std::optional<BlockHandle> handle = take(guest, number).request.value;
  if (handle) guest.link.review(handle->block);
}

void Gateway::park(Client& guest, Asked&& asked, uint64_t reserved) {
  const uint64_t number = asked.request.number;
  hold(guest, number, reserved);
  guest.parked.insert(number);
  guest.asked.try_emplace(number, std::move(asked));
}

void Gateway::submit_parked(const ClientPtr& guest) {
  for (const uint64_t number : std::exchange(guest->parked, {})) {
    if (!guest->asked.contains(number)) continue;
    const uint64_t bytes = large_bytes_of(guest->asked[number].request);
    submit(guest, take(*guest, number), bytes);
  }
}

void Gateway::submit(const ClientPtr& guest, Asked&& asked, uint64_t reserved) {
  Call& call = asked.request.call;
  if (changes_data(call)) {
    if (!guest->presence.is_present(reactor_.now()))
      return park(*guest, std::move(asked), reserved);
    guest->results.note(call, view_().layout());
  }
  const uint64_t number = asked.request.number;
  const Made made{.number = number,
                  .op = call.op,
                  .reserved = reserved,
                  .waits = ends_with_its_guest(call, reserved),
                  .is_repeated = changes_data(call) && is_patient(call.retry_for),
                  .block = call.value.is_block() ? call.value : Value()};
  room_.take(guest->sharer, reserved);
  const auto parts = asked.request.wants_parts ? std::make_shared<OfferedParts>() : nullptr;
  const auto done = [=, this, sharer = guest->sharer, weak = std::weak_ptr(guest)](
                        size_t, Outcome&& outcome) {
    free_room(sharer, made.reserved);
    if (const ClientPtr asker = weak.lock())
      on_outcome(asker, made, parts.get(), std::move(outcome));
  };
  auto group = std::make_shared<PendingCalls::Group>(
      PendingCalls::Group{.done = done, .guest = guest.get(), .is_machines = true});
  if (asked.request.wants_not_yet) {
    group->on_timeout_foreseen = [this, number, weak = std::weak_ptr(guest)] {
      if (const ClientPtr asker = weak.lock()) answer(asker, GuestNotYet{number});
    };
  }
  if (parts) {
    group->on_part_foreseen = [=, this, weak = std::weak_ptr(guest)](const AnswerPart& part) {
      if (const ClientPtr asker = weak.lock()) pass_part(asker, number, *parts, part, reserved);
    };
  }
  const CallId id = machine_.calls.add(made.op, std::move(group));
  if (made.waits) guest->waits[number] = id;
  if (made.is_repeated) guest->writes[number] = id;
  machine_.submit(id, std::move(call), reactor_.now() - asked.began);
}

}  // namespace holdfast::core
