#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "testing/harness/bench/target.h"

namespace holdfast::bench {

struct ValkeyOptions {
  // The primaries' ports. Of n, number i serves the slots s with s * n / 16384 == i.
  std::vector<uint16_t> ports;
  std::vector<std::string> hosts;  // Their IPv4 addresses, or none for loopback.
  // A put is answered once this many replicas have it.
  uint32_t replicas = 2;
  // WAIT holds up its connection. This gives gets their own, at the price of smaller batches.
  bool split = false;
  // Puts gather while a WAIT is under way. Else an open loop sends a WAIT for every few of them.
  bool gather = false;
};

// A Valkey or Redis cluster client that pipelines: the calls queued for a shard go out in one
// write, its gets first, and its puts share one WAIT. Large values are never copied.
std::unique_ptr<Target> connect_valkey(const ValkeyOptions& options);

}  // namespace holdfast::bench
