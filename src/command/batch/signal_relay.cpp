#include "command/batch/signal_relay.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>

#include "command/system/files.h"

namespace holdfast::tools {
namespace {

// Slurm signals the processes of a step one after another.
constexpr std::chrono::milliseconds kSignalSpread{50};
constexpr std::chrono::seconds kSameSignalWithin{1};
constexpr timespec kRelayTick{.tv_sec = 0, .tv_nsec = 100'000'000};

sigset_t block_relayed_signals() {
  const sigset_t signals = relayed_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

template <class Item>
Item* shared_with_forks() {
  void* memory =
      mmap(nullptr, sizeof(Item), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  checked(memory == MAP_FAILED ? -1 : 0, "cannot map memory");
  return new (memory) Item{};
}

}  // namespace

sigset_t relayed_signals() {
  sigset_t signals;
  sigfillset(&signals);
  for (const int number : {SIGKILL, SIGSTOP, SIGCHLD, SIGPIPE, SIGXFSZ, SIGABRT, SIGSEGV, SIGBUS,
                           SIGFPE, SIGILL, SIGTRAP, SIGSYS}) {
    sigdelset(&signals, number);
  }
  return signals;
}

SignalRelay::SignalRelay()
    : signals_(block_relayed_signals()),
      task_(getpid()),
      at_leader_(shared_with_forks<Arrivals>()),
      leader_([this] { lead_group(); }),
      thread_([this] { work(); }) {}

SignalRelay::~SignalRelay() {
  is_stopped_ = true;
  thread_.join();
  munmap(at_leader_, sizeof(Arrivals));
}

// Runs in the leader. The task's death wakes it even if the group is stopped.
void SignalRelay::lead_group() const {
  prctl(PR_SET_PDEATHSIG, SIGCONT);
  while (getppid() == task_) {
    if (siginfo_t signal{}; sigwaitinfo(&signals_, &signal) > 0 && signal.si_pid != task_) {
      (*at_leader_)[signal.si_signo] = Clock::now();
    }
  }
  kill(0, SIGKILL);
}

void SignalRelay::follow(std::vector<pid_t> ranks) {
  const std::scoped_lock lock(mutex_);
  ranks_ = std::move(ranks);
}

std::vector<pid_t> SignalRelay::strays() {
  const std::scoped_lock lock(mutex_);
  std::vector<pid_t> found;
  for (const pid_t id : ranks_) {
    if (getpgid(id) == id) found.push_back(id);
  }
  return found;
}

// A stray passes signals on to its own group, but for those that suspend and resume it.
void SignalRelay::signal_groups(int number) {
  kill(-group(), number);
  for (const pid_t id : strays()) kill(number == SIGSTOP || number == SIGCONT ? -id : id, number);
}

void SignalRelay::prolong_hold() {
  Hold in_doubt = Hold::kInDoubt;
  hold_.compare_exchange_strong(in_doubt, Hold::kProlonged);
}

void SignalRelay::work() {
  while (!is_stopped_) {
    if (const int number = sigtimedwait(&signals_, nullptr, &kRelayTick); number > 0) {
      pass_on(number);
    }
    if (Hold in_doubt = Hold::kInDoubt; Clock::now() >= hold_began() + kLongestHoldInDoubt) {
      hold_.compare_exchange_strong(in_doubt, Hold::kNone);
    }
    if (is_holding()) continue;
    guard_sign_.turn(false);
    exit_guard_.reset();
    hold_sign_.turn(false);
    for (const Kin& kin : std::exchange(spared_, {})) {
      if (getpgid(kin.id) == kin.group) kill(kin.id, SIGTERM);
    }
  }
}

void SignalRelay::pass_on(int number) {
  // Slurm suspends a job with this and then SIGSTOP, which could not be passed on.
  if (number == SIGTSTP) {
    signal_groups(SIGSTOP);
    kill(task_, SIGSTOP);
    return;
  }
  // A stopped leader can tell nothing, and a second SIGCONT does no harm.
  if (number == SIGCONT) {
    signal_groups(SIGCONT);
    return;
  }
  if (number == SIGTERM) begin_hold();
  std::this_thread::sleep_for(kSignalSpread);
  if (Clock::now() > (*at_leader_)[number].load() + kSameSignalWithin) {
    number == SIGTERM ? pass_sigterm_to_handlers() : signal_groups(number);
  }
  if (number == SIGTERM) has_sigterm_ = true;
}

void SignalRelay::begin_hold() {
  hold_sign_.turn(true);
  if (is_holding()) return;
  hold_began_ = Clock::now();
  hold_ = Hold::kInDoubt;
  if (exit_guard_) return;
  try {
    exit_guard_.emplace([this](const ExitGuard::Watch& watch) { guard_ranks(watch); });
    guards_ranks_ = !exit_guard_->has_missed_rank();
  } catch (const std::system_error&) {
    guards_ranks_ = false;  // No thread is to be had.
  }
  guard_sign_.turn(guards_ranks_);
}

// A program that takes Slurm's own signal by sigwait has it already. So those that need no search
// go first.
void SignalRelay::guard_ranks(const ExitGuard::Watch& watch) {
  std::unique_lock lock(mutex_);
  const std::vector<pid_t> started = ranks_;
  lock.unlock();
  std::ranges::for_each(started, watch);
  for (const Kin& kin : all_processes()) {
    if (kin.group == group() || std::ranges::count(started, kin.group) > 0) watch(kin.id);
  }
}

void SignalRelay::pass_sigterm_to_handlers() {
  const std::vector<Kin> all = all_processes();
  if (all.empty()) signal_groups(SIGTERM);  // They cannot be listed.
  const std::vector<pid_t> others = strays();
  spared_.clear();
  for (const Kin& kin : all) {
    if (kin.group != group() && std::ranges::count(others, kin.id) == 0) continue;
    if (guards_ranks_ && has_handler(kin.id, SIGTERM)) {
      kill(kin.id, SIGTERM);
    } else {
      spared_.push_back(kin);
    }
  }
}

}  // namespace holdfast::tools
