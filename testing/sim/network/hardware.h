#pragma once

#include "testing/sim/network/model.h"

namespace holdfast::sim {

// Each node's link, the same both ways.
struct LinkOptions {
  double gigabits = 25;  // A second.
  double packets = 0;    // A second; 0 sets no limit.
  double queue_ms = 1000;
  uint32_t packet_bytes = 1448;  // The most that one carries.
  uint32_t nodes = 1;            // That share it.
};

// Current servers on such links, for the runs that measure. The processor's costs are those of
// loopback TCP: about 16 µs for a round trip on one core, and 4 GB/s in one stream.
inline Model servers_on(const LinkOptions& link, double processor_slowdown = 1) {
  const auto slowed = [&](Span cost) {
    return std::chrono::round<Span>(cost * processor_slowdown);
  };
  return {.latency = 25us,
          .jitter = 10us,
          .node_bytes_per_second = link.gigabits * 1e9 / 8,
          .nodes_per_link = link.nodes,
          .packet_gap = span_of(link.packets > 0 ? 1 / link.packets : 0),
          .queue = span_of(link.queue_ms / 1000),
          .packet_bytes = link.packet_bytes,
          .stall_limit = 2s,
          .wake_cost = slowed(2us),
          .packet_cost = slowed(3us),
          .message_cost = slowed(500ns),
          .nanoseconds_per_byte = 0.25 * processor_slowdown};
}

}  // namespace holdfast::sim
