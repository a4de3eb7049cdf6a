#include "policy/sigterm_hold.h"

#include <absl/strings/numbers.h>
#include <semaphore.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <thread>

#include "config/launch_variables.h"
#include "runtime/secret_switch.h"
#include "runtime/thread.h"

namespace holdfast::core {
namespace {

// Slurm may signal a rank before its task, which may also be slow to run.
constexpr std::chrono::seconds kTimeToBeginHold{1};
constexpr std::chrono::milliseconds kLookAtHold{20};

sem_t sigterm_arrived;
std::atomic<pid_t> sigterm_sender = 0;
std::atomic<pid_t> deferring_process = 0;  // The one that has the thread.

struct HoldingTask {
  pid_t id = 0;
  std::string key;
};

// Set once a rank has opened under `launch`. It is never freed, as exit handlers read it.
std::atomic<const HoldingTask*> task_of_rank = nullptr;

std::optional<HoldingTask> task_of_launch() {
  const Environment environment = of_own_job(process_environment);
  HoldingTask task{.key = environment(kLaunchHoldVariable)};
  if (!absl::SimpleAtoi(environment(kLaunchTaskVariable), &task.id)) return std::nullopt;
  return task;
}

void await_hold_of(const HoldingTask& task, pid_t sender) {
  const auto is_held = [&] { return SecretSwitch::is_on(task.key); };
  const auto begins_by = std::chrono::steady_clock::now() + kTimeToBeginHold;
  while (sender != task.id && !is_held() && std::chrono::steady_clock::now() < begins_by) {
    std::this_thread::sleep_for(kLookAtHold);
  }
  while (is_held()) std::this_thread::sleep_for(kLookAtHold);
}

void die_of_sigterm() {
  std::signal(SIGTERM, SIG_DFL);
  kill(getpid(), SIGTERM);
}

struct sigaction sigterm_action() {
  struct sigaction action {};
  sigaction(SIGTERM, nullptr, &action);
  return action;
}

void on_sigterm(int /*number*/, siginfo_t* info, void* /*context*/) {
  const int saved_errno = errno;
  // Otherwise the program's own handler has called this one, which it found in place of none.
  if (const struct sigaction action = sigterm_action(); action.sa_sigaction == on_sigterm) {
    // A program that has put this handler back with signal() has dropped the flag.
    const pid_t sender = (action.sa_flags & SA_SIGINFO) != 0 ? info->si_pid : 0;
    if (sender == getpid() || deferring_process != getpid()) {
      die_of_sigterm();
    } else {
      sigterm_sender = sender;
      sem_post(&sigterm_arrived);
    }
  }
  errno = saved_errno;
}

void drop_handler_in_child() {
  if (sigterm_action().sa_sigaction == on_sigterm) std::signal(SIGTERM, SIG_DFL);
}

void die_after_hold(const HoldingTask& task) {
  while (sem_wait(&sigterm_arrived) != 0) continue;
  try {
    await_hold_of(task, sigterm_sender);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the signal must not be lost.
  }
  die_of_sigterm();
}

// A program that blocks it takes it by sigwait or a signalfd.
bool would_die_of_sigterm() {
  sigset_t blocked;
  pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  return sigterm_action().sa_handler == SIG_DFL && sigismember(&blocked, SIGTERM) == 0;
}

}  // namespace

void defer_sigterm_under_launch() noexcept {
  try {
    const std::optional<HoldingTask> task = task_of_launch();
    if (task && task_of_rank == nullptr) task_of_rank = new HoldingTask(*task);
    if (!task || !would_die_of_sigterm()) return;
    if (deferring_process.exchange(getpid()) != getpid()) {
      sem_init(&sigterm_arrived, 0, 0);
      // It outlives the store, and a thread named holdfast* shows that one is open.
      Thread("hf-sigterm", [task = *task] { die_after_hold(task); }).detach();
      pthread_atfork(nullptr, nullptr, drop_handler_in_child);
    }
    struct sigaction action {};
    action.sa_sigaction = on_sigterm;
    action.sa_flags = SA_SIGINFO | SA_RESTART | SA_ONSTACK;
    sigaction(SIGTERM, &action, nullptr);
  } catch (const std::exception&) {
    deferring_process = 0;  // With no thread, only the task can hold the signal back.
  }
}

void outlast_hold() noexcept {
  try {
    if (const HoldingTask* task = task_of_rank) await_hold_of(*task, task->id);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the call must still end.
  }
}

void await_end_of_hold(pid_t sender) {
  if (const std::optional<HoldingTask> task = task_of_launch()) await_hold_of(*task, sender);
}

}  // namespace holdfast::core
