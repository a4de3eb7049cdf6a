#pragma once

#include <variant>

#include "wire/replication_messages.h"

// A large value that no credit covers is only offered. Its receiver pulls it, piece by piece.
namespace holdfast::core {

// A message that may hold a large value.
using Carrier = std::variant<Request, Stage, CopyPage>;

// That value; null for a page with no items.
inline Value* payload_of(Carrier& carrier) {
  if (auto* request = std::get_if<Request>(&carrier)) return &request->value;
  if (auto* stage = std::get_if<Stage>(&carrier)) return &stage->value;
  std::vector<Item>& items = std::get<CopyPage>(carrier).items;
  return items.empty() ? nullptr : &items.back().value;
}

struct Offer {
  BlockHandle handle;
  TimeLeft time_left;
  Carrier carrier;  // Without its value.
  HOLDFAST_FIELDS(handle, time_left, carrier)
};

enum class Supply : uint8_t {
  kSteady,
  kInterrupted,  // Pulls or pieces may have been lost.
  kGone,
  kDeclined,  // See Pull::may_be_declined.
  kLast = kDeclined,
};

// Sender to receiver.
struct Ready {
  BlockId block;
  uint32_t ready = 0;
  Supply supply = Supply::kSteady;
  HOLDFAST_FIELDS(block, ready, supply)
};

// Asks for one piece. With no bytes, it asks for a Ready.
struct Pull {
  BlockId block;
  uint32_t offset = 0;
  uint32_t bytes = 0;
  uint32_t referral = 0;         // As in BlockHandle. Only a referred reader's first pull has it.
  bool may_be_declined = false;  // It is for a fragment, and another would do as well.
  HOLDFAST_FIELDS(block, offset, bytes, referral, may_be_declined)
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
  uint32_t series = 0;  // As in BlockHandle.
  uint32_t offers = 0;
  bool may_resume = false;  // It keeps the pieces that it has, and may ask for the value again.
  HOLDFAST_FIELDS(block, series, offers, may_resume)
};

// To another rank of the sender's node: its oldest block now fits in the node's line. The receiver
// reads the boards itself, so this only wakes it.
struct TurnHasCome {
  bool is_outgoing = false;
  HOLDFAST_FIELDS(is_outgoing)
};

using TransferMessage = std::variant<Offer, Ready, Pull, Piece, Release>;

}  // namespace holdfast::core
