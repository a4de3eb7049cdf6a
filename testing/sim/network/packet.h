#pragma once

#include "testing/sim/agenda.h"
#include "testing/sim/network/model.h"
#include "wire/message.h"

namespace holdfast::sim {

class Network;
class Socket;

// What a packet carries. The first five open a connection, in this order.
enum class Signal : uint8_t {
  kSyn,
  kSynAck,  // From the listener's kernel, so even if its process is paused.
  kHello,
  kAnswer,
  kProof,
  kKeepAlive,  // From a dialer that is still waiting for its answer.
  kRefusal,
  kMessage,
  kGoodbye,
  kFin,
  kReset,
};

// One message or signal on its way. TCP cuts and joins these into segments.
struct Packet final : Sleeper {
  explicit Packet(Network& network) : network(network) {}
  void wake() override;  // Only if it is not in order.

  Network& network;
  Socket* from = nullptr;
  Signal signal = Signal::kMessage;
  bool in_order = true;  // False for a message that was set aside, and a kernel's own reset.
  bool whole = true;     // False if its sender closed before the kernel had taken all of it.
  size_t bytes = 0;

  // Its place in its connection's stream.
  Packet* next = nullptr;
  uint64_t end = 0;
  uint64_t missing = 0;  // Bytes that have yet to arrive.

  Envelope envelope;
};

}  // namespace holdfast::sim
