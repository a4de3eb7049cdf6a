#pragma once

#include <chrono>
#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"
#include "runtime/exposed_socket.h"
#include "runtime/thread.h"

// Each process of an ensemble's member tells `holdfast launch` on its own node how it fares.
// See journal/watched-members.md.
namespace holdfast::core {

struct AwaitedKey {
  std::string key;
  Duration for_time{};
  HOLDFAST_FIELDS(key, for_time)
};

inline constexpr size_t kMostAwaitedKeys = 4;  // Of one process, and of a member on one node.

// What has happened since the last one. On the socket, its size goes first, as a PulseSize.
struct Pulse {
  GuestLife life;
  bool has_progressed = false;
  bool has_waited = false;      // In the library.
  std::optional<int64_t> step;  // The last that the process has resumed from, or seen whole.
  std::vector<AwaitedKey> awaited;
  HOLDFAST_FIELDS(life, has_progressed, has_waited, step, awaited)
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

  void note_progress(std::optional<int64_t> step = {}) noexcept;
  // Call it again and again while the wait lasts. `key` may be empty.
  void note_waiting(std::string_view key = {}) noexcept;
  void note_arrival(std::string_view key) noexcept;  // Progress, if it had to be waited for.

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
  ExposedSocket link_;
  Thread thread_;
};

}  // namespace holdfast::core
