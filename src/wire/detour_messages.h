#pragma once

#include <variant>

#include "wire/coding_messages.h"
#include "wire/lineup_messages.h"
#include "wire/membership_messages.h"
#include "wire/replication_messages.h"
#include "wire/transfer_messages.h"

// The way round a bad link. See peer/link_checks.h.
namespace holdfast::core {

// Its answer is as large, and goes back the way that it came.
struct LinkProbe {
  uint64_t stamp = 0;
  bool is_answer = false;
  Value padding;
  bool is_lap = false;  // Of a WayRace.
  HOLDFAST_FIELDS(stamp, is_answer, padding, is_lap)
};

// The sender has just found its link to the receiver bad, and the way that this took good.
struct DetourTaken {
  bool won_race = false;
  HOLDFAST_FIELDS(won_race)
};

// The sender reaches the receiver neither directly nor by a hop, perhaps only because no dial gets
// through. So this follows the routes, whose links are open, and asks the receiver to dial.
struct DialBack {
  uint64_t stamp = 0;
  HOLDFAST_FIELDS(stamp)
};

using Forwardable =
    std::variant<LinkProbe, DetourTaken, DialBack, Request, Reply, MembershipMessage,
                 TransferMessage, CodingMessage, Append, Appended, Stage, Staged, CopyStart,
                 CopyStop, CopyAsk, CopyPage, LineupMessage>;

// Goes from one end of a bad link to a hop, and from there to the other end.
struct Forwarded {
  Member from;
  Member to;
  Epoch epoch;  // Of `from`.
  Forwardable message;
  HOLDFAST_FIELDS(from, to, epoch, message)
};

}  // namespace holdfast::core
