#include "client/policy/sigterm_gate.h"

#include <poll.h>
#include <semaphore.h>
#include <ucontext.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <csignal>
#include <ctime>
#include <mutex>
#include <thread>
#include <utility>

#include "node/runtime/caller_state.h"
#include "node/runtime/thread.h"

namespace holdfast::core {
namespace {

constexpr int64_t kNanosecondsBetweenLooks = 100'000'000;
constexpr int64_t kNanosecondsInSecond = 1'000'000'000;
constexpr int kMillisecondsOfNap = 5;
constexpr int kGlances = 16;
constexpr std::chrono::microseconds kTimeBetweenGlances{50};
constexpr size_t kMostHandlers = 32;
constexpr int kFlagsOfHandler = SA_SIGINFO | static_cast<int>(SA_RESETHAND);

using Action = struct sigaction;
using Function = void (*)(int, siginfo_t*, void*);

// What the program has installed. The kernel keeps its mask and other flags, with the gate.
struct Handler {
  void (*function)(int) = SIG_DFL;
  int flags = 0;
  bool operator==(const Handler&) const = default;
};

enum class Arrival : uint8_t { kNone, kToSendAgain, kWaitsInHandler };

// Each handler has a gate of its own, as a program may call or put back one that it has replaced.
std::array<Handler, kMostHandlers> handlers;
size_t handlers_known = 1;  // The first is the default action.
std::mutex installing;

sem_t arrived;
siginfo_t origin;  // Of the arrival.
std::atomic<Arrival> arrival = Arrival::kNone;
std::atomic<bool> is_sent_again = false;
std::atomic<pid_t> trusted_sender = 0;
std::atomic<pid_t> gated_process = 0;  // The one that has the thread.
std::atomic<bool> gates_default = false;

Action installed() {
  Action action{};
  sigaction(SIGTERM, nullptr, &action);
  return action;
}

// Whether the signal has ended a system call, whose EINTR the program would take for that signal.
bool has_woken_thread([[maybe_unused]] const void* context) {
#if defined(__x86_64__)
  return static_cast<const ucontext_t*>(context)->uc_mcontext.gregs[REG_RAX] == -EINTR;
#elif defined(__aarch64__)
  return static_cast<int64_t>(static_cast<const ucontext_t*>(context)->uc_mcontext.regs[0]) ==
         -EINTR;
#else
  return false;
#endif
}

// A thread that ran may hold a lock which the save needs. One in a call may be driving the rank.
bool may_thread_wait(const void* context) {
  return has_woken_thread(context) && !CallerState::is_callers_thread();
}

// Returns whether the signal may now pass. Like pending signals, two that wait become one.
bool stop_at_gate(const siginfo_t& info, bool may_wait) {
  Arrival none = Arrival::kNone;
  const Arrival own = may_wait ? Arrival::kWaitsInHandler : Arrival::kToSendAgain;
  if (!arrival.compare_exchange_strong(none, own)) return false;
  origin = info;
  sem_post(&arrived);
  while (arrival == Arrival::kWaitsInHandler) poll(nullptr, 0, kMillisecondsOfNap);
  return may_wait;
}

void call(const Handler& handler, siginfo_t* info, void* context) {
  Action action{};
  action.sa_handler = handler.function;
  if (handler.function == SIG_DFL) return;
  if ((handler.flags & SA_SIGINFO) == 0) return action.sa_handler(SIGTERM);
  action.sa_sigaction(SIGTERM, info, context);
}

void on_sigterm(Function gate, const Handler& handler, siginfo_t* info, void* context) {
  const Action action = installed();
  // Otherwise a later handler of the program's has called this one, which it found in its place.
  if (action.sa_sigaction != gate) return call(handler, info, context);
  const int saved_errno = errno;
  const bool is_fatal = handler.function == SIG_DFL;
  // A program that has put the gate back with signal() has dropped the flag.
  const bool has_info = (action.sa_flags & SA_SIGINFO) != 0;
  siginfo_t own = has_info ? *info : siginfo_t{.si_signo = SIGTERM};
  if (own.si_pid == getpid() || gated_process != getpid()) {
    if (is_sent_again.exchange(false)) own = origin;
  } else if ((is_fatal || own.si_pid != trusted_sender) &&
             !stop_at_gate(own, !is_fatal && has_info && may_thread_wait(context))) {
    errno = saved_errno;
    return;
  }
  if (is_fatal || (handler.flags & SA_RESETHAND) != 0) std::signal(SIGTERM, SIG_DFL);
  if (is_fatal) kill(getpid(), SIGTERM);
  errno = saved_errno;
  call(handler, &own, context);
}

template <size_t Index>
void gate_of(int /*number*/, siginfo_t* info, void* context) {
  on_sigterm(gate_of<Index>, handlers[Index], info, context);
}

constexpr auto kGates = []<size_t... Index>(std::index_sequence<Index...>) {
  return std::array<Function, kMostHandlers>{gate_of<Index>...};
}
(std::make_index_sequence<kMostHandlers>());

size_t index_of_gate(const Action& action) {
  return static_cast<size_t>(std::ranges::find(kGates, action.sa_sigaction) - kGates.begin());
}

// An ignored signal needs no gate, and must stay ignored in children.
Action behind_gate(Action action) {
  const bool is_default = action.sa_handler == SIG_DFL;
  if (action.sa_handler == SIG_IGN || (is_default && !gates_default)) return action;
  if (index_of_gate(action) == kMostHandlers) {
    const Handler handler{action.sa_handler, is_default ? 0 : action.sa_flags & kFlagsOfHandler};
    const auto index = static_cast<size_t>(
        std::find(handlers.begin(), handlers.begin() + handlers_known, handler) - handlers.begin());
    if (index == kMostHandlers) return action;
    if (index == handlers_known) handlers[handlers_known++] = handler;
    action.sa_sigaction = kGates[index];
    action.sa_flags = is_default ? SA_RESTART | SA_ONSTACK : action.sa_flags & ~kFlagsOfHandler;
  }
  action.sa_flags |= SA_SIGINFO;
  return action;
}

bool is_same(const Action& one, const Action& other) {
  return one.sa_handler == other.sa_handler &&
         (one.sa_flags & kFlagsOfHandler) == (other.sa_flags & kFlagsOfHandler);
}

bool stays(const Action& action) {
  for (int glance = 0; glance < kGlances; ++glance) {
    std::this_thread::sleep_for(kTimeBetweenGlances);
    if (!is_same(installed(), action)) return false;
  }
  return true;
}

// The program may install a handler meanwhile, which the exchange then returns. If it swaps again
// before that is put right, it takes the wrong one for its own. So one that is swapped often is
// left.
void stand_in_front() {
  const std::scoped_lock lock(installing);
  Action expected = installed();
  if (is_same(behind_gate(expected), expected) || !stays(expected)) return;
  for (Action wanted = behind_gate(expected), found{}; !is_same(wanted, expected);) {
    sigaction(SIGTERM, &wanted, &found);
    if (is_same(found, expected)) return;
    expected = std::exchange(wanted, behind_gate(found));
  }
}

void remove_gate_in_child() {
  Action action = installed();
  const size_t index = index_of_gate(action);
  arrival = Arrival::kNone;
  is_sent_again = false;
  if (index == kMostHandlers) return;
  action.sa_handler = handlers[index].function;
  action.sa_flags = (action.sa_flags & ~kFlagsOfHandler) | handlers[index].flags;
  sigaction(SIGTERM, &action, nullptr);
}

bool await_arrival() {
  timespec until{};
  clock_gettime(CLOCK_REALTIME, &until);
  until.tv_nsec += kNanosecondsBetweenLooks;
  until.tv_sec += until.tv_nsec / kNanosecondsInSecond;
  until.tv_nsec %= kNanosecondsInSecond;
  return sem_timedwait(&arrived, &until) == 0;
}

bool is_on_its_way() {
  sigset_t pending;
  sigpending(&pending);
  return sigismember(&pending, SIGTERM) == 1 || is_sigterm_at_gate();
}

void keep_gate(const Gatekeeper& keeper) {
  while (true) {
    const bool has_arrival = await_arrival();
    stand_in_front();
    try {
      if (has_arrival) {
        keeper.wait(origin.si_pid, index_of_gate(installed()) == 0);
      } else if (!is_on_its_way()) {
        keeper.note_quiet();
      }
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the signal must not be lost.
    }
    if (!has_arrival) continue;
    if (arrival == Arrival::kToSendAgain) {
      stand_in_front();
      is_sent_again = true;
      kill(getpid(), SIGTERM);
    }
    arrival = Arrival::kNone;
  }
}

bool is_blocked() {
  sigset_t blocked;
  pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  return sigismember(&blocked, SIGTERM) == 1;
}

}  // namespace

void gate_sigterm(pid_t trusted, Gatekeeper keeper) {
  static std::once_flag follows_forks;
  std::call_once(follows_forks, [] {
    pthread_atfork([] { installing.lock(); }, [] { installing.unlock(); },
                   [] { installing.unlock(), remove_gate_in_child(); });
  });
  if (const std::scoped_lock lock(installing); gated_process != getpid()) {
    sem_init(&arrived, 0, 0);
    trusted_sender = trusted;
    // It outlives the store, and a thread named holdfast* shows that one is open.
    Thread("hf-sigterm", [keeper = std::move(keeper)] { keep_gate(keeper); }).detach();
    gated_process = getpid();
  }
  // A program that blocks it with no handler takes it by sigwait or a signalfd.
  if (!is_blocked()) gates_default = true;
  stand_in_front();
}

bool is_sigterm_at_gate() { return arrival != Arrival::kNone; }

}  // namespace holdfast::core
