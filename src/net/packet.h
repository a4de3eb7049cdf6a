#pragma once

#include <variant>

#include "wire/call.h"
#include "wire/message.h"
#include "wire/view_image.h"

// All that travels on a connection once both ends have proved the job's secret.
namespace holdfast::core {

// The sender's last packet on this connection.
struct Goodbye {
  HOLDFAST_FIELDS()
};

struct GuestCall {
  uint64_t number = 0;
  Call call;
  HOLDFAST_FIELDS(number, call)
};

struct GuestOutcome {
  uint64_t number = 0;
  Outcome outcome;
  HOLDFAST_FIELDS(number, outcome)
};

// A guest's test of its gateway, which sends it back.
struct Echo {
  HOLDFAST_FIELDS()
};

// The names of a guest's next writes. The guest asks for them with an empty one.
struct Pass {
  static constexpr uint64_t kWrites = uint64_t{1} << 32;

  WriteId first;
  HOLDFAST_FIELDS(first)
};

// A rank's word to rank 0 that it is ready to start. It repeats this while it waits.
struct Registration {
  Rank rank;
  uint32_t size = 0;
  uint32_t copies = 0;
  Generation first_generation;
  Site site;
  Address address;        // With no IP: whichever rank 0 takes, as they share a host.
  uint64_t process = 0;   // A random number, which tells two claimants of a rank apart.
  uint64_t replaces = 0;  // An earlier claimant that was found dead.
  HOLDFAST_FIELDS(rank, size, copies, first_generation, site, address, process, replaces)
};

// How the start stands. It answers a Registration or a Roster, and ends the start.
struct Progress {
  enum class Stage : uint8_t { kWaiting, kTaken, kReady, kLaunched, kFailed, kLast = kFailed };
  Stage stage = Stage::kWaiting;
  std::string reason;    // What the job waits for, or why it failed.
  Address address;       // For kTaken: the process that has the rank.
  uint64_t process = 0;  // Likewise.
  HOLDFAST_FIELDS(stage, reason, address, process)
};

// What view 0 is made from.
struct Roster {
  std::vector<Site> sites;
  std::vector<Address> addresses;
  HOLDFAST_FIELDS(sites, addresses)
};

// A Roster on its way down the tree, encoded once for all of a rank's children.
struct EncodedRoster {
  Value bytes;
  HOLDFAST_FIELDS(bytes)
};

using Packet = std::variant<Envelope, Goodbye, GuestCall, GuestOutcome, Echo, Registration,
                            Progress, EncodedRoster, Pass>;

}  // namespace holdfast::core
