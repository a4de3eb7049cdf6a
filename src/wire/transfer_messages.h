#pragma once

#include <variant>

#include "wire/replication_messages.h"

// A large value that no credit covers is only offered. Its receiver pulls it, piece by piece.
namespace holdfast::core {

// Names a value's bytes along the whole chain of ranks that pass them on.
struct BlockId {
  Member first_sender;
  uint64_t number = 0;

  auto operator<=>(const BlockId&) const = default;
  HOLDFAST_FIELDS(first_sender, number)
};

// A message that may hold a large value.
using Carrier = std::variant<Request, Reply, Stage, CopyPage>;

// That value; null for a page with no items.
inline Value* payload_of(Carrier& carrier) {
  if (auto* request = std::get_if<Request>(&carrier)) return &request->value;
  if (auto* reply = std::get_if<Reply>(&carrier)) return &reply->outcome.value;
  if (auto* stage = std::get_if<Stage>(&carrier)) return &stage->value;
  std::vector<Item>& items = std::get<CopyPage>(carrier).items;
  return items.empty() ? nullptr : &items.back().value;
}

struct Offer {
  BlockId block;
  uint32_t size = 0;
  uint32_t kept = 0;  // As in Value::hollow.
  uint32_t checksum = 0;
  uint32_t ready = 0;  // The bytes that the sender has so far.
  TimeLeft time_left;
  Carrier carrier;  // Without its value.
  HOLDFAST_FIELDS(block, size, kept, checksum, ready, time_left, carrier)
};

enum class Supply : uint8_t {
  kSteady,
  kInterrupted,  // Pulls or pieces may have been lost.
  kGone,
  kLast = kGone,
};

// Sender to receiver.
struct Ready {
  BlockId block;
  uint32_t ready = 0;
  Supply supply = Supply::kSteady;
  HOLDFAST_FIELDS(block, ready, supply)
};

// Credit for one piece. With no bytes, it asks for a Ready.
struct Pull {
  BlockId block;
  uint32_t offset = 0;
  uint32_t bytes = 0;
  HOLDFAST_FIELDS(block, offset, bytes)
};

struct Piece {
  BlockId block;
  uint32_t offset = 0;
  Value bytes;
  HOLDFAST_FIELDS(block, offset, bytes)
};

// The receiver is done with so many offers of the block. A later one may be on its way.
struct Release {
  BlockId block;
  uint32_t offers = 0;
  HOLDFAST_FIELDS(block, offers)
};

using TransferMessage = std::variant<Offer, Ready, Pull, Piece, Release>;

}  // namespace holdfast::core
