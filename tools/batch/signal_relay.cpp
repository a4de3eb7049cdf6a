#include "tools/batch/signal_relay.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include "tools/system/files.h"
#include "tools/system/process_tree.h"

namespace holdfast::tools {
namespace {

// Slurm signals the processes of a step one after another.
constexpr std::chrono::milliseconds kSignalSpread{50};
constexpr std::chrono::seconds kSameSignalWithin{1};
constexpr std::chrono::seconds kBriefHold{2};
constexpr timespec kRelayTick{.tv_sec = 0, .tv_nsec = 100'000'000};

// All but those that a process brings on itself.
sigset_t block_relayed_signals() {
  sigset_t signals;
  sigfillset(&signals);
  for (const int number :
       {SIGCHLD, SIGPIPE, SIGXFSZ, SIGABRT, SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGSYS}) {
    sigdelset(&signals, number);
  }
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

void SignalRelay::prolong_hold() {
  Hold brief = Hold::kBrief;
  hold_.compare_exchange_strong(brief, Hold::kProlonged);
}

void SignalRelay::work() {
  while (!is_stopped_) {
    if (const int number = sigtimedwait(&signals_, nullptr, &kRelayTick); number > 0) {
      pass_on(number);
    }
    if (Hold brief = Hold::kBrief; Clock::now() >= brief_hold_ends_) {
      hold_.compare_exchange_strong(brief, Hold::kNone);
    }
    if (is_holding()) continue;
    for (const pid_t id : std::exchange(spared_, {})) {
      if (getpgid(id) == group()) kill(id, SIGTERM);
    }
  }
}

void SignalRelay::pass_on(int number) {
  // Slurm suspends a job with this and then SIGSTOP, which could not be passed on.
  if (number == SIGTSTP) {
    kill(-group(), SIGSTOP);
    kill(task_, SIGSTOP);
    return;
  }
  // A stopped leader can tell nothing, and a second SIGCONT does no harm.
  if (number == SIGCONT) {
    kill(-group(), SIGCONT);
    return;
  }
  std::this_thread::sleep_for(kSignalSpread);
  if (Clock::now() > (*at_leader_)[number].load() + kSameSignalWithin) {
    number == SIGTERM ? hold_sigterm() : static_cast<void>(kill(-group(), number));
  }
  if (number == SIGTERM) has_sigterm_ = true;
}

void SignalRelay::hold_sigterm() {
  const std::vector<pid_t> members = members_of_group(group());
  if (members.empty()) kill(-group(), SIGTERM);  // They cannot be listed.
  spared_.clear();
  for (const pid_t id : members) {
    if (!holds_from_all_ && has_handler(id, SIGTERM)) {
      kill(id, SIGTERM);
    } else {
      spared_.push_back(id);
    }
  }
  if (is_holding()) return;
  brief_hold_ends_ = Clock::now() + kBriefHold;
  hold_ = Hold::kBrief;
}

}  // namespace holdfast::tools
