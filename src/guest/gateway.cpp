#include "guest/gateway.h"

#include <algorithm>

#include "runtime/listener.h"

namespace holdfast::core {
namespace {

uint64_t large_bytes_of(const GuestCall& request) {
  if (request.value) return request.value->size;
  return request.answer_bytes >= kLargeValueBytes ? request.answer_bytes : 0;
}

bool within_limits(const GuestCall& request) {
  const Call& call = request.call;
  return ((!names_key(call.op) && !call.author) || call.key.size() <= kMaxKeyBytes) &&
         std::max<uint64_t>(call.value.size(), large_bytes_of(request)) <= kMaxValueBytes &&
         (!request.value || request.value->size >= kLargeValueBytes);
}

}  // namespace

// A guest whose host has lost power never closes, so the one silent for longest makes room.
bool Gateway::free_a_place() {
  if (guests_.size() <= std::min<size_t>(socket_allowance() / 16, GuestWriteIds::kSlots - 1)) {
    return true;
  }
  const auto is_joining = [&](const ClientPtr& guest) {
    return reactor_.now() < guest->joining_until;
  };
  const ClientPtr& idlest = *std::ranges::min_element(guests_, {}, [&](const ClientPtr& guest) {
    return std::pair(is_joining(guest), guest->connection->last_heard());
  });
  if (is_joining(idlest)) return false;
  dismiss(idlest);
  return true;
}

void Gateway::adopt(ConnectionPtr connection) {
  if (!free_a_place()) return;  // The newcomer tries another rank.
  const ClientPtr& guest =
      guests_.emplace_back(std::make_shared<Client>(reactor_, std::move(connection)));
  const std::weak_ptr weak = guest;
  guest->connection->on.ended = [this, weak](Ending) { dismiss(weak.lock()); };
  guest->connection->on.packet = [this, weak](Packet&& packet) {
    on_packet(weak.lock(), std::move(packet));
  };
}

void Gateway::close() {
  while (!guests_.empty()) dismiss(guests_.front());
}

void Gateway::on_packet(const ClientPtr& guest, Packet&& packet) {
  if (auto* request = std::get_if<GuestCall>(&packet)) {
    on_call(guest, std::move(*request));
  } else if (const auto* pull = std::get_if<GuestPull>(&packet)) {
    guest->exchange.on(*pull);
  } else if (auto* piece = std::get_if<GuestPiece>(&packet)) {
    const uint64_t number = piece->number;
    if (auto value = guest->exchange.on(std::move(*piece)))
      on_value(guest, number, std::move(*value));
  } else if (const auto* done = std::get_if<GuestDone>(&packet)) {
    on_done(*guest, done->number);
  } else if (std::holds_alternative<Echo>(packet)) {
    answer(guest, packet);
  } else if (std::holds_alternative<WriteIdGrant>(packet)) {
    take_grant_from(*guest);
    answer(guest, guest->grant.emplace(write_ids_.issue(self_)));
  } else if (std::holds_alternative<Registration>(packet)) {
    // Its sender has missed the launch, or is a restart on a host that has no record of the job.
    answer(guest, Progress{.stage = Progress::Stage::kLaunched, .contacts = contacts_()});
  }
}

void Gateway::on_call(const ClientPtr& guest, GuestCall&& request) {
  if (!within_limits(request)) {
    return answer(guest, GuestOutcome{request.number, {Status::kInvalid}});
  }
  if (request.call.op == Op::kJoin) guest->joining_until = reactor_.now() + 2 * kPromisedBound;
  const Duration longest = std::clamp<Duration>(request.call.retry_for, kPromisedBound, 24h);
  const Time began = reactor_.now() - std::clamp<Duration>(request.waited, 0s, longest);
  if (large_bytes_of(request) > 0) {
    waiting_.push_back({guest, {std::move(request), began}});
  } else {
    submit(guest, {std::move(request), began}, 0);
  }
}

bool Gateway::advance() {
  bool has_work = false;
  while (!waiting_.empty()) {
    const bool is_late =
        reactor_.now() > waiting_.front().asked.began + kCallDeadline - kLeastTimeLeft &&
        reactor_.now() >
            waiting_.front().asked.began + waiting_.front().asked.request.call.retry_for;
    if (!is_late && !make_room()) break;
    auto [weak, asked] = std::move(waiting_.front());
    waiting_.pop_front();
    const ClientPtr guest = weak.lock();
    if (!guest) continue;
    if (is_late) {
      answer(guest, GuestOutcome{asked.request.number, {Status::kUnavailable}});
    } else {
      admit(guest, std::move(asked));
      has_work = true;
    }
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

void Gateway::admit(const ClientPtr& guest, Asked&& asked) {
  const uint64_t number = asked.request.number;
  const uint64_t bytes = large_bytes_of(asked.request);
  const std::optional<ValueOffer> offer = asked.request.value;
  if (!offer) return submit(guest, std::move(asked), bytes);
  hold(*guest, number, bytes);
  guest->fetching[number] = std::move(asked);
  guest->exchange.fetch(number, *offer);
}

void Gateway::on_value(const ClientPtr& guest, uint64_t number, Value&& value) {
  Asked asked = std::move(guest->fetching.extract(number).mapped());
  release(*guest, number);
  if (value.is_refused()) return answer(guest, GuestOutcome{number, {Status::kFull}});
  const uint64_t bytes = value.size();
  asked.request.call.value = std::move(value);
  submit(guest, std::move(asked), bytes);
}

void Gateway::on_done(Client& guest, uint64_t number) {
  if (const auto wait = guest.waits.extract(number)) abandoned_.push_back(wait.mapped());
  guest.exchange.drop(number);
  guest.fetching.erase(number);
  release(guest, number);
}

void Gateway::submit(const ClientPtr& guest, Asked&& asked, uint64_t reserved) {
  const uint64_t number = asked.request.number;
  const Op op = asked.request.call.op;
  large_bytes_ += reserved;
  const auto done = [=, this, weak = std::weak_ptr(guest)](size_t, Outcome&& outcome) {
    large_bytes_ -= reserved;
    const ClientPtr asker = weak.lock();
    if (!asker || (op == Op::kWait && asker->waits.erase(number) == 0)) return;
    if ((op == Op::kGet || op == Op::kWait) && outcome.value.size() > 0) {
      pass_value(asker, {number, std::move(outcome)}, reserved);
    } else {
      answer(asker, GuestOutcome{number, std::move(outcome)});
    }
  };
  const CallId id =
      machine_.calls.add(op, std::make_shared<PendingCalls::Group>(PendingCalls::Group{done}));
  if (op == Op::kWait) guest->waits[number] = id;
  machine_.submit(id, std::move(asked.request.call), reactor_.now() - asked.began);
}

// A read can be made again, so a value that there is no room for is not kept.
void Gateway::pass_value(const ClientPtr& guest, GuestOutcome&& reply, uint64_t reserved) {
  Value value = std::move(reply.outcome.value);
  guest->unread_bytes = std::min<uint64_t>(guest->unread_bytes, guest->connection->queued_bytes());
  const auto has_spare_room = [&] {
    return waiting_.empty() && guest->moving_bytes < kGuestAllowance &&
           large_bytes_ < machine_.room();
  };
  if (!value.large() && guest->unread_bytes < kGuestAllowance) {
    guest->unread_bytes += value.size();
    reply.outcome.value = std::move(value);
  } else if (value.large() && (value.size() <= reserved || has_spare_room())) {
    hold(*guest, reply.number, value.size());
    reply.value = guest->exchange.offer(reply.number, std::move(value));
  } else {
    reply.withheld_bytes = value.size();
  }
  answer(guest, std::move(reply));
}

void Gateway::answer(const ClientPtr& guest, const Packet& packet) {
  if (replaced_() || !guest->connection->send(packet)) dismiss(guest);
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

void Gateway::take_grant_from(Client& guest) {
  if (const auto grant = std::exchange(guest.grant, std::nullopt)) write_ids_.give_back(*grant);
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): the caller's may be the one in the list.
void Gateway::dismiss(ClientPtr guest) {
  if (!guest) return;
  take_grant_from(*guest);
  for (const auto& [number, id] : std::exchange(guest->waits, {})) abandoned_.push_back(id);
  guest->moving.clear();
  large_bytes_ -= std::exchange(guest->moving_bytes, 0);
  guests_.remove(guest);
}

}  // namespace holdfast::core
