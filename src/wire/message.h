#pragma once

#include <variant>

#include "wire/coding_messages.h"
#include "wire/detour_messages.h"
#include "wire/lineup_messages.h"
#include "wire/membership_messages.h"
#include "wire/replication_messages.h"
#include "wire/request_messages.h"
#include "wire/routing_messages.h"
#include "wire/transfer_messages.h"
#include "wire/walk_messages.h"

namespace holdfast::core {

using Message = std::variant<Request, Reply, Append, Appended, Stage, Staged, CopyStart, CopyStop,
                             CopyAsk, CopyPage, RoutingMessage, MembershipMessage, TransferMessage,
                             CodingMessage, Walk, LinkProbe, Forwarded, TurnHasCome, LineupMessage>;

// Every message carries its sender's epoch, so that a rank that missed a view finds out.
struct Envelope {
  Epoch epoch;
  Message message;
  HOLDFAST_FIELDS(epoch, message)
};

// Two ranks have a connection for each lane that they use. A lane keeps its order, and loses
// messages only when its connection breaks or its queue is full.
enum class Lane : uint8_t { kSmall, kBulk, kLast = kBulk };

enum class LinkLoss : uint8_t {
  kBroken,          // An open connection ended, or the bulk lane's queue was full.
  kSmallQueueFull,  // Small messages were dropped. The bulk lane has lost nothing.
  kRefused,         // Nothing listens at the member's address, or another process does.
};

enum class LinkState : uint8_t {
  kNone,     // A message would wait for a dial that has not begun.
  kDialing,  // A dial is under way, or the last one failed.
  kOpen,
};

// Such a page is not worth opening a second connection for. It takes a few packets. A filler's
// rounds would wait behind its rows if large packets were lost, so those may take only a small one.
inline bool is_short(const CopyPage& page) {
  const size_t most_bytes = size_t{page.is_urgent && !page.items.empty() ? 1U : 16U} << 10;
  constexpr size_t kBytesOfARow = 16;
  size_t bytes = kBytesOfARow * (page.drop.size() + page.items.size());
  for (const Fingerprint& each : page.drop) bytes += each.key.size();
  for (const Item& item : page.items) bytes += item.key.size() + item.value.size();
  for (const OriginImage& each : page.records) bytes += kBytesOfARow * (1 + each.results.size());
  return bytes <= most_bytes;
}

template <class T>
bool is_bulk(const T& /*message*/) {
  return std::is_same_v<T, Stage>;
}
inline bool is_bulk(const TransferMessage& /*message*/) { return true; }
inline bool is_bulk(const Request& request) { return request.value.large(); }
inline bool is_bulk(const Reply& reply) { return reply.outcome.value.large(); }
inline bool is_bulk(const CopyPage& page) { return !is_short(page); }
inline bool is_bulk(const LinkProbe& probe) { return probe.padding.size() > 0; }
inline bool is_bulk(const MembershipMessage& control) {
  const auto* probe = std::get_if<SpeedProbe>(&control);
  const bool is_padded = probe != nullptr && probe->padding.size() > 0;
  return is_padded || std::holds_alternative<FullProbe>(control);
}
inline bool is_bulk(const CodingMessage& coding) {
  const auto* cut = std::get_if<FragmentExcerpt>(&coding);
  return cut != nullptr ? cut->is_bulk : !is_between_primary_and_keeper(coding);
}
inline bool is_bulk(const Forwarded& forwarded) {
  return std::visit([](const auto& held) { return is_bulk(held); }, forwarded.message);
}

inline Lane lane_of(const Message& message) {
  const bool bulk = std::visit([](const auto& held) { return is_bulk(held); }, message);
  return bulk ? Lane::kBulk : Lane::kSmall;
}

}  // namespace holdfast::core
