#pragma once

#include <chrono>
#include <condition_variable>
#include <limits>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_set>
#include <vector>

#include "base/types.h"
#include "node/runtime/exposed_socket.h"
#include "node/runtime/thread.h"

// Each process of an ensemble's member tells `holdfast launch` on its own node how it fares.
// See journal/watched-members.md.
namespace holdfast::core {

struct AwaitedKey {
  std::string key;
  Duration for_time{};
  HOLDFAST_FIELDS(key, for_time)
};

inline constexpr size_t kMostAwaitedKeys = 4;  // Of one process, and of a member on one node.

// How far a process has come in the checkpoints that it last put or resumed.
struct SavePoint {
  static constexpr int64_t kNone = std::numeric_limits<int64_t>::min();
  uint64_t series = 0;    // The hash of their name.
  int64_t begun = kNone;  // The step of its last put, or the one that it has resumed from.
  int64_t stored = kNone;
  bool operator==(const SavePoint&) const = default;
  HOLDFAST_FIELDS(series, begun, stored)
};

// What has happened since the last one. On the socket, its size goes first, as a PulseSize.
struct Pulse {
  GuestLife life;
  bool has_progressed = false;
  bool has_waited = false;      // In the library.
  std::optional<int64_t> step;  // The last that the process has resumed from, or seen whole.
  std::vector<AwaitedKey> awaited;
  std::optional<SavePoint> point;
  HOLDFAST_FIELDS(life, has_progressed, has_waited, step, awaited, point)
};
using PulseSize = uint16_t;

std::string name_of_pulse_socket(const std::string& turn);  // That of `launch`, as in StoreOwner.

// Its thread sends a pulse several times a second, so a process that sends none is stopped.
// Thread-safe. It never waits for the launcher.
class MemberPulse {
 public:
  MemberPulse(GuestLife life, const std::string& turn);  // Throws std::system_error.
  MemberPulse(const MemberPulse&) = delete;
  ~MemberPulse();

  void note_progress() noexcept;
  void note_checkpoint(std::string_view series, std::optional<int64_t> step) noexcept;  // Begun.
  void note_stored(std::optional<int64_t> whole_step) noexcept;  // That has succeeded.
  // Call it again and again while the wait lasts. `key` may be empty.
  void note_waiting(std::string_view key = {}) noexcept;
  // Progress, unless it is one more look at what had arrived before.
  void note_arrival(std::string_view key, uint64_t version) noexcept;

 private:
  using Clock = std::chrono::steady_clock;
  struct Wait {
    Clock::time_point began;
    Clock::time_point noted;
  };

  void send() noexcept;  // Under mutex_.

  const std::string socket_name_;
  std::mutex mutex_;
  std::condition_variable ended_;
  bool has_ended_ = false;
  Pulse next_;
  std::map<std::string, Wait, std::less<>> waits_;
  std::unordered_set<uint64_t> arrivals_;  // Hashes of recent keys with their versions.
  ExposedSocket link_;
  Thread thread_;
};

}  // namespace holdfast::core
