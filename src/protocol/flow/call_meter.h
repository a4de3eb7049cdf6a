#pragma once

#include <deque>
#include <random>

#include "wire/call.h"
#include "wire/survey.h"

namespace holdfast::core {

// Counts a rank's own calls as they end, and samples their keys. Hops merge reads, so only a call's
// origin knows how hot its key is.
//
// In each slot of 16 ms one call is drawn, and stands for all calls of that slot. So a busy rank
// pays a comparison for most calls, and a quiet one still notes every key.
class CallMeter {
 public:
  CallMeter(Stats& stats, const Time& now, uint32_t seed)
      : stats_(stats), now_(now), random_(seed * 2654435761U + 1) {}

  // For a call that is already among the stats' reads or writes.
  void on_end(const Call& call, const Outcome& outcome, Duration took);

  // Of the last 2 s, by the user's names. A key may come several times.
  [[nodiscard]] std::vector<KeyLoad> recent_keys() const;

 private:
  static constexpr Duration kSlot = std::chrono::milliseconds(16);
  static constexpr Duration kWindow = std::chrono::seconds(2);

  struct Sample {
    Time began;
    std::string key;
    uint64_t value_bytes = 0;
    uint64_t calls = 0;
  };

  void count_time(Duration took);
  void count_key(std::string_view key, size_t value_bytes);
  void draw(std::string_view key, size_t value_bytes);

  Stats& stats_;
  const Time& now_;
  std::minstd_rand random_;  // Its own, so that watching a job changes no choice of the protocol.
  Sample current_{Time::min()};
  uint64_t next_drawn_ = 0;  // The call of the current slot that replaces its sample.
  std::deque<Sample> earlier_;
};

}  // namespace holdfast::core
