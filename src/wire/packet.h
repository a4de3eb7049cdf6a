#pragma once

#include <variant>

#include "wire/call.h"
#include "wire/message.h"
#include "wire/start_messages.h"

// All that travels on a connection once both ends have proved the job's secret.
namespace holdfast::core {

// The sender's last packet on this connection.
struct Goodbye {
  HOLDFAST_FIELDS()
};

// A guest's small calls are charged at most this much at once, and its gateway keeps at most this
// much of small answers for it.
inline constexpr uint64_t kGuestAllowance = uint64_t{1} << 20;

// Stands for a large value, which its receiver pulls.
struct ValueOffer {
  uint64_t size = 0;
  uint32_t checksum = 0;
  HOLDFAST_FIELDS(size, checksum)
};

struct GuestCall {
  uint64_t number = 0;
  Call call;
  Duration waited{};          // Of its time, at the guest.
  uint64_t answer_bytes = 0;  // As far as the guest can tell.
  std::optional<ValueOffer> value;
  HOLDFAST_FIELDS(number, call, waited, answer_bytes, value)
};

struct GuestOutcome {
  uint64_t number = 0;
  Outcome outcome;
  std::optional<ValueOffer> value;
  uint64_t withheld_bytes = 0;  // The gateway had no room for a value of this size. Ask again.
  HOLDFAST_FIELDS(number, outcome, value, withheld_bytes)
};

// Asks for the next bytes of the value that was offered for a call.
struct GuestPull {
  uint64_t number = 0;
  uint64_t bytes = 0;
  HOLDFAST_FIELDS(number, bytes)
};

struct GuestPiece {
  uint64_t number = 0;
  Value bytes;  // None if the offer was withdrawn.
  HOLDFAST_FIELDS(number, bytes)
};

// The guest has no more use for a wait, or for a call's large value.
struct GuestDone {
  uint64_t number = 0;
  HOLDFAST_FIELDS(number)
};

// A gateway sends it back. That shows that it runs, and has had all that came before.
struct Echo {
  HOLDFAST_FIELDS()
};

// A block of kWrites IDs for a guest's next writes. The guest asks for one by sending an empty one.
struct WriteIdGrant {
  static constexpr uint64_t kWrites = uint64_t{1} << 32;

  WriteId first;
  HOLDFAST_FIELDS(first)
};

using Packet =
    std::variant<Envelope, Goodbye, GuestCall, GuestOutcome, Echo, Registration, Progress,
                 EncodedRoster, WriteIdGrant, GuestPull, GuestPiece, GuestDone>;

}  // namespace holdfast::core
