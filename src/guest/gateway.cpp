#include "guest/gateway.h"

#include <algorithm>

#include "runtime/listener.h"

namespace holdfast::core {
namespace {

// For each guest.
constexpr size_t kMaxPendingCalls = 16384;
constexpr size_t kMaxQueuedBytes = size_t{512} << 20;

bool within_limits(const Call& call) {
  return ((!names_key(call.op) && !call.author) || call.key.size() <= kMaxKeyBytes) &&
         call.value.size() <= kMaxValueBytes;
}

}  // namespace

void Gateway::adopt(ConnectionPtr connection) {
  // A guest whose host has lost power never closes, so the one silent for longest makes room.
  if (guests_.size() > std::min<size_t>(socket_allowance() / 16, GuestWriteIds::kSlots - 1)) {
    dismiss(*std::ranges::min_element(
        guests_, {}, [](const ClientPtr& guest) { return guest->connection->last_heard(); }));
  }
  const ClientPtr& guest =
      guests_.emplace_back(std::make_shared<Client>(Client{std::move(connection)}));
  const std::weak_ptr weak = guest;
  guest->connection->on.ended = [this, weak](Ending) { dismiss(weak.lock()); };
  guest->connection->on.packet = [this, weak](Packet&& packet) {
    on_packet(weak.lock(), std::move(packet));
  };
}

void Gateway::on_packet(const ClientPtr& guest, Packet&& packet) {
  if (auto* request = std::get_if<GuestCall>(&packet)) {
    submit(guest, std::move(*request));
  } else if (std::holds_alternative<Echo>(packet)) {
    answer(guest, packet);
  } else if (std::holds_alternative<WriteIdGrant>(packet)) {
    take_grant_from(*guest);
    answer(guest, guest->grant.emplace(write_ids_.issue(self_)));
  } else if (std::holds_alternative<Registration>(packet)) {
    answer(guest, Progress{Progress::Stage::kLaunched});  // Its sender has missed that word.
  }
}

void Gateway::submit(const ClientPtr& guest, GuestCall&& request) {
  const uint64_t number = request.number;
  const size_t bytes = request.call.value.size();
  if (!within_limits(request.call)) return answer(guest, GuestOutcome{number, {Status::kInvalid}});
  if (guest->pending_calls >= kMaxPendingCalls || guest->pending_bytes >= kMaxQueuedBytes) {
    return answer(guest, GuestOutcome{number, {Status::kUnavailable}});
  }
  ++guest->pending_calls;
  guest->pending_bytes += bytes;
  auto done = std::make_shared<const PendingCalls::Done>(
      [this, weak = std::weak_ptr(guest), number, bytes](size_t, Outcome&& outcome) {
        const ClientPtr asker = weak.lock();
        if (!asker) return;
        --asker->pending_calls;
        asker->pending_bytes -= bytes;
        answer(asker, GuestOutcome{number, std::move(outcome)});
      });
  const CallId id = machine_.calls.add(request.call.op, std::move(done), 0);
  machine_.submit(id, std::move(request.call), {});
}

void Gateway::answer(const ClientPtr& guest, const Packet& packet) {
  Connection& connection = *guest->connection;
  if (replaced_() || connection.queued_bytes() >= kMaxQueuedBytes || !connection.send(packet)) {
    dismiss(guest);
  }
}

void Gateway::take_grant_from(Client& guest) {
  if (const auto grant = std::exchange(guest.grant, std::nullopt)) write_ids_.give_back(*grant);
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): the caller's may be the one in the list.
void Gateway::dismiss(ClientPtr guest) {
  if (guest) take_grant_from(*guest);
  guests_.remove(guest);
}

}  // namespace holdfast::core
