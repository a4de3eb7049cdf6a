#pragma once

#include <atomic>

#include "client/api/wakeups.h"
#include "node/runtime/endpoint.h"

namespace holdfast::core {

enum class Leaving : uint8_t { kNo, kInGoodOrder, kAfterError };

// The gate that a process passes before it drops its copies, however it ends. Only the rank opens
// it, by answering a close or a leave. No timeout, interruption or failed allocation does.
class WayOut {
 public:
  // `endpoint` must be shut down before this is destroyed. A guest holds nothing, so its gate is
  // always open.
  WayOut(Endpoint& endpoint, bool is_guest) : endpoint_(endpoint) {
    if (is_guest) opened_.raise();
  }

  void ask_to_close(Duration timeout);
  void ask_to_leave(Leaving how) noexcept;
  // Returns whether the gate is open. It takes no lock while it sleeps, and leaves the rank to its
  // own thread, so a signal handler can exit meanwhile.
  bool wait_for(Duration timeout) noexcept;

  // What came with the answer to a close, once that has opened the gate.
  [[nodiscard]] Value last_words() const { return has_words_ ? last_words_ : Value(); }
  [[nodiscard]] bool is_leaving() const { return wanted_ != Leaving::kNo; }

 private:
  [[nodiscard]] bool is_open() const { return opened_.count() != 0; }
  void send_leave() noexcept;
  bool open_on(const Outcome& outcome);

  Endpoint& endpoint_;
  Wakeups opened_;
  Value last_words_;  // Written once, under the endpoint's lock.
  std::atomic<bool> has_words_ = false;
  std::atomic<Leaving> wanted_ = Leaving::kNo;
  std::atomic<Leaving> sent_ = Leaving::kNo;
  std::atomic<Duration> refused_close_{};  // Its timeout, if the rank had no memory for it.
};

}  // namespace holdfast::core
