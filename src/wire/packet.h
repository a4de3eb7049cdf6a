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

// A block of kWrites IDs for a guest's next writes. The guest asks for one by sending an empty one.
struct WriteIdGrant {
  static constexpr uint64_t kWrites = uint64_t{1} << 32;

  WriteId first;
  HOLDFAST_FIELDS(first)
};

using Packet = std::variant<Envelope, Goodbye, GuestCall, GuestOutcome, Echo, Registration,
                            Progress, EncodedRoster, WriteIdGrant>;

}  // namespace holdfast::core
