#pragma once

#include <variant>

#include "wire/call.h"
#include "wire/message.h"
#include "wire/start_messages.h"
#include "wire/thin_messages.h"

// All that travels on a connection once both ends have proved the job's secret.
namespace holdfast::core {

// The sender's last packet on this connection.
struct Goodbye {
  HOLDFAST_FIELDS()
};

// The sender has read the connection's frames up to this byte, so the memory that they were sent
// from may be used again.
struct ReadReceipt {
  uint64_t position = 0;
  HOLDFAST_FIELDS(position)
};

// A nearby guest's small calls are charged at most this much at once, and a gateway keeps at most
// this much of answers that a guest has not read.
inline constexpr uint64_t kGuestAllowance = uint64_t{1} << 20;

struct GuestCall {
  uint64_t number = 0;
  Call call;
  Duration waited{};                 // Of its time, at the guest.
  uint64_t answer_bytes = 0;         // As far as the guest can tell.
  std::optional<BlockHandle> value;  // In place of a block.
  bool wants_not_yet = false;        // See GuestNotYet.
  bool wants_parts = false;          // See GuestPart.
  Duration sent_at{};                // Of a write; see GatewayClock.
  std::optional<GuestLife> life;
  HOLDFAST_FIELDS(number, call, waited, answer_bytes, value, wants_not_yet, wants_parts, sent_at,
                  life)
};

struct GuestOutcome {
  uint64_t number = 0;
  Outcome outcome;
  std::optional<BlockHandle> value;  // In place of a large one.
  uint64_t withheld_bytes = 0;       // The gateway had no room for a value of this size. Ask again.
  uint64_t digest_of_parts = 0;      // Unless it is 0, the call's GuestParts make up the value.
  // The gateway has stopped this write, as the guest might have died. The guest settles it.
  bool is_stopped = false;
  HOLDFAST_FIELDS(number, outcome, value, withheld_bytes, digest_of_parts, is_stopped)
};

// The gateway's time. A guest dates its writes and echoes by it, and sends this packet back.
// Both show that it runs; see guest/guest_presence.h.
struct GatewayClock {
  Duration now{};
  HOLDFAST_FIELDS(now)
};

// Offers a part of what is likely to be a get's answer, before the gateway has all of it.
struct GuestPart {
  uint64_t number = 0;
  uint32_t whole_size = 0;
  uint32_t offset = 0;
  BlockHandle bytes;
  HOLDFAST_FIELDS(number, whole_size, offset, bytes)
};

// The guest runs on this node, and can read the memory of a gateway there. With no name, it cannot.
struct GuestReads {
  std::string node;
  HOLDFAST_FIELDS(node)
};

// See runtime/process_memory.h.
struct MemoryPlace {
  uint32_t process = 0;
  uint64_t address = 0;
  uint64_t mark_address = 0;
  uint64_t mark = 0;
  HOLDFAST_FIELDS(process, address, mark_address, mark)
};

// In place of a Piece, for such a guest.
struct PieceAt {
  BlockId block;
  uint32_t offset = 0;
  uint32_t bytes = 0;
  MemoryPlace place;
  HOLDFAST_FIELDS(block, offset, bytes, place)
};

// The call waits for a range that does not serve, so it says nothing of the load.
struct GuestHeld {
  uint64_t number = 0;
  HOLDFAST_FIELDS(number)
};

// The key of a wait was not newer shortly before its timeout. So the guest can end it kTimeout on
// time, without hearing from the gateway again.
struct GuestNotYet {
  uint64_t number = 0;
  HOLDFAST_FIELDS(number)
};

// The guest has no more use for a call that has not been made yet, a wait, or a large answer.
struct GuestDone {
  uint64_t number = 0;
  HOLDFAST_FIELDS(number)
};

// The gateway is short of places, so the guest is to move to another when it can.
struct GuestMove {
  HOLDFAST_FIELDS()
};

// The guest closes for good, so it will settle none of its writes.
struct GuestClose {
  HOLDFAST_FIELDS()
};

// The guest has heard the outcomes of its grant's writes before `next`, after many were open.
struct GuestHeard {
  WriteId next;
  HOLDFAST_FIELDS(next)
};

// The guest holds this local name until it ends. A gateway on its host can see that.
struct GuestMark {
  uint64_t number = 0;
  HOLDFAST_FIELDS(number)
};

// A gateway sends it back. That shows that it runs, and has had all that came before.
struct Echo {
  bool is_cut_off = false;   // The gateway hears nobody outside its domain.
  bool is_in_doubt = false;  // It hears some, but the job may serve without it.
  Duration sent_at{};        // From a guest; see GatewayClock.
  HOLDFAST_FIELDS(is_cut_off, is_in_doubt, sent_at)
};

// A block of kWrites IDs for a guest's next writes. The guest asks for one by sending an empty one.
struct WriteIdGrant {
  static constexpr uint64_t kWrites = uint64_t{1} << 32;

  WriteId first;
  Epoch granted_in;  // A range that is reset in a later view has forgotten these writes.
  HOLDFAST_FIELDS(first, granted_in)
};

// The council has closed the job. The sender holds that view, or a notice of it.
struct EndNotice {
  Epoch closed_in;
  HOLDFAST_FIELDS(closed_in)
};

using Packet =
    std::variant<Envelope, Goodbye, GuestCall, GuestOutcome, Echo, Registration, Progress,
                 EncodedRoster, Registrations, RegistrationAnswers, WriteIdGrant, GuestHeld,
                 GuestDone, ReadReceipt, EndNotice, GuestMove, GuestNotYet, GuestPart, GuestReads,
                 PieceAt, GatewayClock, GuestClose, GuestHeard, GuestMark, ThinBeat, ThinAnswer>;

}  // namespace holdfast::core
