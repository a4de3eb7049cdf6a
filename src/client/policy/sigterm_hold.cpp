#include "client/policy/sigterm_hold.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <atomic>
#include <thread>
#include <utility>

#include "base/checksum.h"
#include "client/config/launch_variables.h"
#include "client/policy/sigterm_gate.h"
#include "node/runtime/presence.h"
#include "node/runtime/secret_switch.h"

namespace holdfast::core {
namespace {

// Slurm signals the task too, which may be slow to run. A wrapper may just be quicker than it.
constexpr std::chrono::seconds kTimeToHoldSlurmsSignal{20};
constexpr std::chrono::seconds kTimeToHoldOthersSignal{1};
constexpr std::chrono::milliseconds kLookAtHold{20};

struct HoldingTask {
  pid_t id = 0;
  pid_t parent = 0;
  std::string key;

  [[nodiscard]] size_t holds_begun() const { return (SecretSwitch::turns_of(key) + 1) / 2; }
  [[nodiscard]] size_t holds_ended() const { return SecretSwitch::turns_of(key) / 2; }
  [[nodiscard]] bool holds() const { return SecretSwitch::is_on(key); }
  [[nodiscard]] bool guards() const { return SecretSwitch::is_on(key + kGuardKeySuffix); }
};

// Set once a rank has opened under `launch`. It is never freed, as exit handlers read it.
std::atomic<const HoldingTask*> task_of_rank = nullptr;
// Those of earlier signals. A rank that is slow to look may never see its signal's hold on.
std::atomic<size_t> past_holds = 0;
std::atomic<bool> is_sealed_for_good = false;

std::optional<HoldingTask> task_of_launch() {
  const Environment environment = of_own_job(process_environment);
  HoldingTask task{.key = environment(kLaunchHoldVariable)};
  if (!absl::SimpleAtoi(environment(kLaunchTaskVariable), &task.id)) return std::nullopt;
  if (!absl::SimpleAtoi(environment(kLaunchParentVariable), &task.parent)) task.parent = 0;
  return task;
}

void wait_while(const auto& is_so) {
  while (is_so()) std::this_thread::sleep_for(kLookAtHold);
}

void delay_signal(const HoldingTask& task, pid_t sender, bool is_fatal) {
  const bool may_be_slurm = sender == task.parent || sender == 0;
  const auto begins_by = std::chrono::steady_clock::now() +
                         (may_be_slurm ? kTimeToHoldSlurmsSignal : kTimeToHoldOthersSignal);
  wait_while([&] {
    return sender != task.id && !task.holds() && task.holds_begun() == past_holds &&
           std::chrono::steady_clock::now() < begins_by;
  });
  std::optional<Presence> doomed;
  try {
    if (is_fatal) doomed.emplace(name_of_doomed_rank(task.key));
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the signal must still wait.
  }
  wait_while([&] { return task.holds() && (is_fatal || !task.guards()); });
  past_holds = task.holds_begun();
}

// A signal at the gate may have a hold that is yet to begin.
void outlast(bool needs_end) noexcept {
  const HoldingTask* task = task_of_rank;
  try {
    wait_while([&] {
      return task != nullptr && (is_sigterm_at_gate() || task->holds()) &&
             (needs_end || !task->guards());
    });
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the call must still end.
  }
}

}  // namespace

void defer_sigterm_under_launch() noexcept {
  try {
    const std::optional<HoldingTask> task = task_of_launch();
    if (!task) return;
    if (task_of_rank == nullptr) {
      past_holds = task->holds_ended();
      task_of_rank = new HoldingTask(*task);
    }
    // A hold's signal need not have stopped at the gate. But the task may send it as the hold ends,
    // so that counts from the next look.
    const auto count_holds = [task = *task, ended = size_t{0}]() mutable {
      past_holds = std::max(past_holds.load(), std::exchange(ended, task.holds_ended()));
    };
    gate_sigterm(task->id, {std::bind_front(delay_signal, *task), count_holds});
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the task still holds its own.
  }
}

void await_end_of_hold(pid_t sender) {
  if (const auto task = task_of_launch()) delay_signal(*task, sender, /*is_fatal=*/true);
}

std::string name_of_doomed_rank(const std::string& hold_key) {
  return "holdfast-doomed/" + std::to_string(static_cast<uint32_t>(hash_of(hold_key)));
}

void outlast_hold() noexcept { outlast(/*needs_end=*/true); }

void note_seal_for_good() noexcept { is_sealed_for_good = true; }

// Any other failure could come in any run, and a hold may be for a mere warning.
void outlast_unguarded_save() noexcept {
  if (is_sealed_for_good) outlast(/*needs_end=*/false);
}

}  // namespace holdfast::core
