#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "client/config/launch_variables.h"
#include "command/system/exit_guard.h"
#include "command/system/process.h"
#include "command/system/process_tree.h"
#include "node/runtime/secret_switch.h"

namespace holdfast::tools {

// All that a process can block, but those that it brings on itself.
sigset_t relayed_signals();

// Gives a task's ranks each of Slurm's signals once. Slurm sends them to the task alone, to its
// process group or to all its descendants, as the site has chosen. So the ranks have a group of
// their own, whose leader tells whether Slurm has reached it, and kills it when the task ends.
//
// SIGTERM begins a hold, in which the job can be saved. Handlers get it once an ExitGuard keeps the
// ranks from ending themselves. All else gets it only after the hold. A rank that gets it from
// another sender keeps that rule itself (policy/sigterm_hold.h).
class SignalRelay {
 public:
  SignalRelay();  // Start no thread before it.
  SignalRelay(const SignalRelay&) = delete;
  SignalRelay& operator=(const SignalRelay&) = delete;
  ~SignalRelay();

  [[nodiscard]] pid_t group() const { return leader_.id(); }
  // A rank that has left the group, as `timeout` does, gets the signals too.
  void follow(std::vector<pid_t> ranks);
  // True once for each SIGTERM, by which time it has been passed on or is held.
  bool take_sigterm() { return has_sigterm_.exchange(false); }

  [[nodiscard]] const std::string& hold_key() const { return hold_sign_.key(); }
  // The task ends a hold. In case it hangs, one that it has not prolonged ends after this.
  static constexpr std::chrono::seconds kLongestHoldInDoubt{20};
  [[nodiscard]] bool is_holding() const { return hold_ != Hold::kNone; }
  [[nodiscard]] std::chrono::steady_clock::time_point hold_began() const { return hold_began_; }
  // Whether the ranks cannot end themselves in this hold.
  [[nodiscard]] bool guards_ranks() const { return guards_ranks_; }
  void prolong_hold();
  void end_hold() { hold_ = Hold::kNone; }

 private:
  using Clock = std::chrono::steady_clock;
  enum class Hold : uint8_t { kNone, kInDoubt, kProlonged };
  using Arrivals = std::array<std::atomic<Clock::time_point>, NSIG>;

  void lead_group() const;
  void work();
  void pass_on(int number);
  void begin_hold();
  void guard_ranks(const ExitGuard::Watch& watch);
  void pass_sigterm_to_handlers();
  std::vector<pid_t> strays();
  void signal_groups(int number);

  const sigset_t signals_;
  const pid_t task_;
  Arrivals* const at_leader_;  // When each signal last came there from outside. Shared with it.
  const Process leader_;
  std::mutex mutex_;
  std::vector<pid_t> ranks_;  // Under mutex_.
  std::vector<Kin> spared_;
  core::SecretSwitch hold_sign_;
  core::SecretSwitch guard_sign_{hold_sign_.key() + core::kGuardKeySuffix};
  std::optional<ExitGuard> exit_guard_;  // During a hold.
  std::atomic<Clock::time_point> hold_began_;
  std::atomic<Hold> hold_ = Hold::kNone;
  std::atomic<bool> guards_ranks_ = false;
  std::atomic<bool> has_sigterm_ = false;
  std::atomic<bool> is_stopped_ = false;
  std::thread thread_;
};

}  // namespace holdfast::tools
