#include "guest/gateway.h"

#include <algorithm>

#include "flow/intake.h"
#include "runtime/listener.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

constexpr size_t kMostVanishedGuests = 1024;
constexpr Duration kOldestWrite = kPromisedBound / 2;  // When the gateway reads it.
constexpr Duration kMostClockDrift = kOldestWrite / 10;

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

// A process's exit closes its connection, or resets it if an answer was unread. But a guest that
// has given a silent gateway up also resets whatever arrives later, and its notice may have been
// lost.
bool shows_exit(const Connection& ended, Time now) {
  const bool may_have_moved = ended.was_reset() && now - ended.last_heard() >= kGuestSilence / 2;
  return !ended.was_cut() && !may_have_moved;
}

// A get that waits for its range must not keep room once its guest has gone.
bool ends_with_its_guest(const Call& call, uint64_t reserved) {
  return call.op == Op::kWait ||
         (call.op == Op::kGet && reserved > 0 && is_patient(call.retry_for));
}

}  // namespace

// A guest whose host has lost power never closes, so one that is silent makes room. One that is at
// work is asked to move, as dropping it would leave its writes unknown. Meanwhile it has a spare
// place, and is dropped only if it stays while those run out.
bool Gateway::free_a_place() {
  const size_t places = std::min<size_t>(socket_allowance() / 16, GuestWriteIds::kSlots - 1);
  if (guests_.size() <= places) return true;
  const bool has_spare = guests_.size() <= std::min<size_t>(2 * places, GuestWriteIds::kSlots - 1);
  const auto is_joining = [&](const ClientPtr& guest) {
    return reactor_.now() < guest->joining_until;
  };
  const auto kept_until = [&](const ClientPtr& guest) {
    const Time heard = guest->connection->last_heard();
    const Time since = has_spare ? heard : std::min(heard, guest->asked_to_move);
    return std::max(since + kPromisedBound, guest->joining_until);
  };
  if (const ClientPtr& first = *std::ranges::min_element(guests_, {}, kept_until);
      kept_until(first) <= reactor_.now()) {
    first->connection->send_last(GuestMove{});  // Or it would take another idle guest's place.
    dismiss(first);
    return true;
  }
  const auto stays = [](const ClientPtr& guest) { return guest->asked_to_move == kNever; };
  const ClientPtr idlest = *std::ranges::min_element(guests_, {}, [&](const ClientPtr& guest) {
    return std::tuple(!stays(guest), is_joining(guest), guest->connection->last_heard());
  });
  if (std::cmp_less_equal(std::ranges::count_if(guests_, stays), places)) return has_spare;
  if (is_joining(idlest)) return false;
  idlest->asked_to_move = reactor_.now();
  answer(idlest, GuestMove{});
  return has_spare;
}

void Gateway::adopt(ConnectionPtr connection) {
  if (!free_a_place()) return;  // The newcomer tries another rank.
  const ClientPtr& guest =
      guests_.emplace_back(std::make_shared<Client>(reactor_, std::move(connection)));
  const std::weak_ptr weak = guest;
  guest->connection->on.ended = [this, weak](Ending) {
    const ClientPtr ended = weak.lock();
    if (ended && ended->name != 0 && shows_exit(*ended->connection, reactor_.now())) {
      vanished_.push_back(ended->name);
    }
    if (vanished_.size() > kMostVanishedGuests) vanished_.pop_front();
    dismiss(ended);
  };
  guest->connection->on.packet = [this, weak](Packet&& packet) {
    on_packet(weak.lock(), std::move(packet));
  };
}

bool Gateway::has_guest_vanished(uint64_t name) const {
  return std::ranges::count(vanished_, name) > 0;
}

void Gateway::announce_end() {
  for (const ClientPtr& guest : std::list(guests_)) answer(guest, EndNotice{});
}

void Gateway::close() {
  while (!guests_.empty()) dismiss(guests_.front());
}

void Gateway::on_packet(const ClientPtr& guest, Packet&& packet) {
  if (auto* request = std::get_if<GuestCall>(&packet)) {
    on_call(guest, std::move(*request));
  } else if (auto* envelope = std::get_if<Envelope>(&packet)) {
    guest->link.on(std::move(*envelope));
    note_transfers(guest);
  } else if (const auto* reads = std::get_if<GuestReads>(&packet)) {
    guest->link.let_read(reads->node == view_().layout().site_of(self_.rank).node);
  } else if (const auto* done = std::get_if<GuestDone>(&packet)) {
    on_done(*guest, done->number);
  } else if (const auto* echo = std::get_if<Echo>(&packet)) {
    guest->alive_at = std::max(guest->alive_at, std::min(Time(echo->sent_at), reactor_.now()));
    answer(guest, Echo{machine_.hears_nobody(), machine_.is_in_doubt()});
  } else if (std::holds_alternative<GuestMove>(packet)) {
    guest->name = 0;
  } else if (std::holds_alternative<WriteIdGrant>(packet)) {
    renew_grant(guest);
  } else if (std::holds_alternative<Registration>(packet)) {
    // Its sender has missed the launch, or is a restart on a host that has no record of the job.
    answer(guest, launched_());
  }
}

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
  if (changes_data(request.call) && !accept_write(guest, request)) return;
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
  if (!is_held && large_bytes_of(request) == 0) {
    submit(guest, {std::move(request), began}, 0);
    if (may_wait) answer(guest, GuestHeld{number});
    return;
  }
  if (guest->asked.contains(number)) return;
  const bool is_one_too_many =
      is_held && guest->held_calls >= kMostAwaitingCalls && !is_patient(request.call.retry_for);
  const Time deadline = began + (is_patient(request.call.retry_for) ? longest : kCallDeadline);
  if (is_held) {
    held_bytes_ += kept_bytes_of(request);
    ++guest->held_calls;
    held_.emplace(deadline, Waiting{guest, number});
  } else {
    waiting_.push_back({guest, number});
  }
  guest->asked[number] = {std::move(request), began, deadline, is_held};
  if (may_wait) answer(guest, GuestHeld{number});
  if (is_one_too_many && guest->asked.contains(number)) refuse(guest, number, Status::kUnavailable);
}

void Gateway::turn_down(const ClientPtr& guest, const GuestCall& request, Status status) {
  if (request.value) guest->link.decline(*request.value);
  answer(guest, GuestOutcome{request.number, {status}});
}

// The guest's idea of this clock may be off, so it gets the time anew with a refusal.
bool Gateway::accept_write(const ClientPtr& guest, const GuestCall& request) {
  const Time now = reactor_.now();
  const Time sent_at(request.sent_at);
  if (sent_at < now - kOldestWrite || sent_at > now + kMostClockDrift) {
    if (request.value) guest->link.decline(*request.value);
    answer(guest, GatewayClock{now.time_since_epoch()});
    answer(guest,
           GuestOutcome{
               .number = request.number, .outcome = {Status::kUnavailable}, .is_stopped = true});
    return false;
  }
  guest->alive_at = std::max(guest->alive_at, std::min(sent_at, now));
  if (is_patient(request.call.retry_for)) {
    writers_due_ = std::min(writers_due_, guest->alive_at + kPromisedBound);
  }
  return true;
}

// A guest sends echoes while it has calls under way. One whose host has lost power never closes.
void Gateway::review_writers() {
  writers_due_ = kNever;
  for (const ClientPtr& guest : std::vector(guests_.begin(), guests_.end())) {
    std::vector<uint64_t> unmade;
    for (const auto& [number, asked] : guest->asked) {
      if (changes_data(asked.request.call)) unmade.push_back(number);
    }
    if (unmade.empty() && guest->writes.empty()) continue;
    if (const Time due = guest->alive_at + kPromisedBound; due > reactor_.now()) {
      writers_due_ = std::min(writers_due_, due);
      continue;
    }
    stop_writes(*guest);
    for (const uint64_t number : unmade) {
      if (guest->asked.contains(number)) refuse(guest, number, Status::kUnavailable);
    }
  }
}

void Gateway::stop_writes(Client& guest) {
  for (const auto& [number, id] : std::exchange(guest.writes, {})) abandoned_.push_back(id);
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
        waiting_.push_back({guest, number});
      }
    }
    entry = held_.erase(entry);
  }
  return has_work;
}

void Gateway::note_transfers(const ClientPtr& guest) {
  if (!std::exchange(guest->has_transfers, true)) transferring_.push_back(guest);
}

bool Gateway::advance() {
  if (!guests_.empty()) review_guests();
  if (reactor_.now() >= writers_due_) review_writers();
  bool has_work = !held_.empty() && review_held();
  due_ = std::min(writers_due_, held_.empty() ? kNever : held_.begin()->first);
  for (; !waiting_.empty(); waiting_.pop_front()) {
    const ClientPtr guest = waiting_.front().guest.lock();
    const uint64_t number = waiting_.front().number;
    if (!guest || !guest->asked.contains(number)) continue;
    const Time deadline = guest->asked[number].deadline;
    if (guest->asked[number].is_held || guest->asked[number].is_fetching) continue;
    if (reactor_.now() >= deadline) {
      refuse(guest, number, Status::kUnavailable);
    } else if (!make_room()) {
      due_ = std::min(due_, deadline);
      break;
    } else if (guest->asked.contains(number)) {
      admit(guest, number);
      has_work = true;
    }
  }
  for (const auto& weak : std::exchange(transferring_, {})) {
    const ClientPtr guest = weak.lock();
    if (!guest) continue;
    const Time due = guest->link.tick();
    guest->has_transfers = false;
    if (due != kNever) note_transfers(guest);
    due_ = std::min(due_, due);
  }
  for (const CallId id : std::exchange(abandoned_, {})) {
    machine_.cancel(id);
    has_work = true;
  }
  return has_work;
}

// A guest that has calls under way is heard from, unless it has stopped.
bool Gateway::make_room() {
  while (large_bytes_ >= machine_.room()) {
    const auto stopped = std::ranges::find_if(guests_, [&](const ClientPtr& guest) {
      return guest->moving_bytes > 0 &&
             reactor_.now() > guest->connection->last_heard() + kGuestSilence;
    });
    if (stopped == guests_.end()) return false;
    dismiss(*stopped);
  }
  return true;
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

void Gateway::submit(const ClientPtr& guest, Asked&& asked, uint64_t reserved) {
  const uint64_t number = asked.request.number;
  const Op op = asked.request.call.op;
  const bool is_repeated =
      changes_data(asked.request.call) && is_patient(asked.request.call.retry_for);
  const bool waits = ends_with_its_guest(asked.request.call, reserved);
  large_bytes_ += reserved;
  const auto parts = asked.request.wants_parts ? std::make_shared<OfferedParts>() : nullptr;
  const auto done = [=, this, weak = std::weak_ptr(guest)](size_t, Outcome&& outcome) {
    large_bytes_ -= reserved;
    const ClientPtr asker = weak.lock();
    if (!asker || (waits && asker->waits.erase(number) == 0)) return;
    if (parts && finish_parts(asker, number, *parts, outcome)) return;
    if ((op == Op::kGet || op == Op::kWait) && outcome.value.size() > 0) {
      pass_value(asker, {number, std::move(outcome)}, reserved);
    } else {
      const bool is_stopped =
          is_repeated && asker->writes.erase(number) == 0 && outcome.status == Status::kUnknown;
      answer(asker, GuestOutcome{
                        .number = number, .outcome = std::move(outcome), .is_stopped = is_stopped});
    }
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
  const CallId id = machine_.calls.add(op, std::move(group));
  if (waits) guest->waits[number] = id;
  if (is_repeated) guest->writes[number] = id;
  machine_.submit(id, std::move(asked.request.call), reactor_.now() - asked.began);
}

bool Gateway::has_room_for(const Client& guest, uint64_t bytes, uint64_t reserved) const {
  return bytes <= reserved || (waiting_.empty() && guest.moving_bytes < kGuestAllowance &&
                               large_bytes_ < machine_.room());
}

void Gateway::pass_part(const ClientPtr& guest, uint64_t number, OfferedParts& parts,
                        const AnswerPart& part, uint64_t reserved) {
  if (!parts.has_begun()) {
    if (!OfferedParts::is_worth_offering(part) ||
        !has_room_for(*guest, part.whole_size, reserved)) {
      return;
    }
    if (part.whole_size > reserved) hold(*guest, number, part.whole_size - reserved);
  }
  note_transfers(guest);
  if (const std::optional<BlockHandle> handle = parts.advance(guest->link, part)) {
    answer(guest, GuestPart{number, part.whole_size, part.offset, *handle});
  }
}

// Returns whether the parts make up the outcome's value, and so the call has been answered.
bool Gateway::finish_parts(const ClientPtr& guest, uint64_t number, OfferedParts& parts,
                           Outcome& outcome) {
  if (!parts.has_begun()) return false;
  release(*guest, number);
  if (!parts.finish(guest->link, outcome.value)) return false;
  const Value value = std::exchange(outcome.value, {});
  hold(*guest, number, value.size());
  answer(guest,
         GuestOutcome{.number = number, .outcome = outcome, .digest_of_parts = value.digest()});
  return true;
}

// A read can be made again, so a value that there is no room for is not kept.
void Gateway::pass_value(const ClientPtr& guest, GuestOutcome&& reply, uint64_t reserved) {
  Value value = std::move(reply.outcome.value);
  guest->unread_bytes = std::min<uint64_t>(guest->unread_bytes, guest->connection->queued_bytes());
  const bool is_expected = !value.large() || (value.size() <= reserved && !value.is_block());
  if (is_expected && guest->unread_bytes < kGuestAllowance) {
    guest->unread_bytes += value.size();
    reply.outcome.value = std::move(value);
  } else if (value.large() && has_room_for(*guest, value.size(), reserved)) {
    hold(*guest, reply.number, value.size());
    reply.value = guest->link.offer(value);
    note_transfers(guest);
  } else {
    reply.withheld_bytes = value.size();
  }
  answer(guest, std::move(reply));
}

void Gateway::answer(const ClientPtr& guest, const Packet& packet) {
  if (is_out_() || !guest->connection->send(packet)) dismiss(guest);
}

void Gateway::hold(Client& guest, uint64_t number, uint64_t bytes) {
  guest.moving[number] += bytes;
  guest.moving_bytes += bytes;
  large_bytes_ += bytes;
}

void Gateway::release(Client& guest, uint64_t number) {
  const auto held = guest.moving.extract(number);
  if (!held) return;
  guest.moving_bytes -= held.mapped();
  large_bytes_ -= held.mapped();
}

void Gateway::renew_grant(const ClientPtr& guest) {
  take_grant_from(*guest);
  guest->grant = {write_ids_.issue(self_).first, view_().epoch()};
  const WriteIdGrant grant = *guest->grant;  // A failed answer dismisses the guest.
  answer(guest, GatewayClock{reactor_.now().time_since_epoch()});
  answer(guest, grant);
}

// A range that has been reset takes no write under an earlier grant.
void Gateway::review_guests() {
  const View& view = view_();
  if (std::exchange(guests_reviewed_in_, view.epoch()) == view.epoch()) return;
  Epoch last_reset;
  for (RangeId id; id.value < view.layout().size(); id = id.next()) {
    last_reset = std::max(last_reset, view.range(id).reset_in.value_or(Epoch{}));
  }
  for (const ClientPtr& guest : std::vector(guests_.begin(), guests_.end())) {
    if (view.has_replaced(guest->life)) stop_writes(*guest);
    if (guest->grant && guest->grant->granted_in < last_reset) renew_grant(guest);
  }
}

void Gateway::take_grant_from(Client& guest) {
  if (const auto grant = std::exchange(guest.grant, std::nullopt)) write_ids_.give_back(*grant);
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): the caller's may be the one in the list.
void Gateway::dismiss(ClientPtr guest) {
  if (!guest) return;
  take_grant_from(*guest);
  for (const auto& [number, id] : std::exchange(guest->waits, {})) abandoned_.push_back(id);
  stop_writes(*guest);
  for (auto& [number, asked] : std::exchange(guest->asked, {})) stop_holding(*guest, asked);
  guest->moving.clear();
  large_bytes_ -= std::exchange(guest->moving_bytes, 0);
  guests_.remove(guest);
}

}  // namespace holdfast::core
