#pragma once

#include "base/types.h"
#include "testing/sim/dice.h"
#include "wire/call.h"

namespace holdfast::sim {

using namespace core;  // NOLINT(google-build-using-namespace): the simulator speaks its words.
using namespace std::chrono_literals;
using core::Call;  // The C++ API has one too.

// How the simulated machines and the network between them behave while no fault is applied.
struct Model {
  Span latency = 20us;  // One way.
  Span jitter = 10us;   // The most that is added to it.
  // A node's link, each way. All its connections share one queue, which drops what does not fit.
  double node_bytes_per_second = 25e9 / 8;
  uint32_t nodes_per_link = 1;  // So many share one, as the nodes that one machine stands in for.
  Span packet_gap = 0us;        // The least time that a packet takes.
  Span queue = 1s;              // As the time that the link needs to empty it.
  size_t packet_bytes = 1448;
  size_t receive_buffer = size_t{4}
                          << 20;  // A connection's sender waits while this much is unread.
  // A sender whose connection makes no progress for this long drops it, with what it held.
  Span stall_limit = 5s;

  // A rank wakes up to this long after its input arrives, and takes all that has gathered.
  Span wake_delay = 0us;
  size_t inputs_per_waking = 4096;
  // A rank's processor time. It does one thing at a time, so input queues while it is busy.
  Span wake_cost = 0us;
  Span packet_cost = 0us;   // For each peer written to, or read from, in one waking.
  Span message_cost = 0us;  // For each message sent or received, and each call.
  double nanoseconds_per_byte = 0;
  bool one_core_a_node = false;  // Its ranks then take turns.

  // The chance, for each message, of worse.
  double hiccup_chance = 0;  // Its segment is held up for up to `hiccup`.
  Span hiccup = 0us;
  // Its connection breaks. With the same chance its sender runs short of memory for queues, and a
  // dial finds no free descriptor.
  double break_chance = 0;
  double late_chance = 0;    // A request or reply is set aside, and arrives up to `lateness` later.
  double double_chance = 0;  // The same happens to a copy of it.
  double straggle_chance = 0;  // Or to any message, that a broken connection would have lost.
  Span lateness = 1s;

  size_t board_bytes = size_t{32} << 10;  // With 0, the ranks of a node share no memory.

  // The nodes are only names, so a rank can tell when any other has exited, and not just those of
  // its own node.
  bool one_machine = false;
  bool through_codec = false;  // Encode and decode every message, as the TCP runtime does.
  bool share_views = true;     // Otherwise each rank derives its own.
};

}  // namespace holdfast::sim
