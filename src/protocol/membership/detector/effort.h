#pragma once

#include <algorithm>

#include "wire/activity.h"

namespace holdfast::core {

// A node is slow if a peer can do so many times as much. Half speed is healthy, and the rest is
// room for the error of a short trial.
inline constexpr double kSlowByFactor = 3;
inline constexpr uint32_t kStandardFrame = 1500;  // Of Ethernet, in bytes.

// The work that a rank and its machine's link did in some spans of time.
class Effort {
 public:
  void add(const Activity& from, const Activity& to) {
    const auto rise = [](uint64_t before, uint64_t after) {
      return after - std::min(before, after);
    };
    sum_.clock_us += rise(from.clock_us, to.clock_us);
    for (const auto way : {&Activity::in, &Activity::out}) {
      (sum_.*way).bytes += rise((from.*way).bytes, (to.*way).bytes);
      (sum_.*way).packets += rise((from.*way).packets, (to.*way).packets);
    }
    sum_.mtu = to.mtu;
    sum_.ran_us += rise(from.ran_us, to.ran_us);
    sum_.queued_us += rise(from.queued_us, to.queued_us);
  }
  // The link is known to have carried `bytes` each way, even if its counters are behind.
  void raise_to(uint64_t bytes) {
    for (Carried* way : {&sum_.in, &sum_.out}) way->bytes = std::max(way->bytes, bytes);
  }
  // Between ranks of one machine, the link's counters say nothing about either.
  void forget_link() { sum_.in = sum_.out = {}; }

  [[nodiscard]] uint64_t time_us() const { return sum_.clock_us; }
  [[nodiscard]] uint64_t bytes() const { return std::max(sum_.in.bytes, sum_.out.bytes); }
  [[nodiscard]] bool is_empty() const { return sum_.clock_us == 0; }

  // Bytes a second, where a packet counts as `packet_bytes` at least. Some links are limited by
  // their packets, and are full although they carry few bytes.
  [[nodiscard]] double busier_way(uint64_t packet_bytes) const {
    return std::max(rate(sum_.in, packet_bytes), rate(sum_.out, packet_bytes));
  }
  [[nodiscard]] double quieter_way(uint64_t packet_bytes) const {
    return std::min(rate(sum_.in, packet_bytes), rate(sum_.out, packet_bytes));
  }
  // On Ethernet a small packet costs at most as much as a standard frame. A tunnel with larger
  // packets may spend as long on each, whatever its size.
  [[nodiscard]] uint64_t most_cost_of_packet() const {
    constexpr uint32_t kLargestJumboFrame = 9216;
    return sum_.mtu > kLargestJumboFrame ? sum_.mtu : kStandardFrame;
  }

  // Whether the rank ran, or waited to, for most of the time.
  [[nodiscard]] bool is_processor_bound() const {
    return 2 * (sum_.ran_us + sum_.queued_us) > sum_.clock_us;
  }
  // The share of a processor that the rank had, and the share that it got when it wanted one.
  [[nodiscard]] double processor_used() const { return ratio(sum_.ran_us, sum_.clock_us); }
  [[nodiscard]] double processor_offered() const {
    return sum_.queued_us == 0 ? 1 : ratio(sum_.ran_us, sum_.ran_us + sum_.queued_us);
  }

 private:
  static double ratio(uint64_t part, uint64_t whole) {
    return static_cast<double>(part) / static_cast<double>(std::max<uint64_t>(whole, 1));
  }
  [[nodiscard]] double rate(const Carried& way, uint64_t packet_bytes) const {
    return 1e6 * ratio(std::max(way.bytes, way.packets * packet_bytes), sum_.clock_us);
  }

  Activity sum_;
};

}  // namespace holdfast::core
