#include "command/system/exit_guard.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <chrono>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <future>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "command/system/process_tree.h"

namespace holdfast::tools {
namespace {

constexpr int kWakesTracer = SIGTRAP;
constexpr int kStopAtSystemCall = SIGTRAP | 0x80;
constexpr int kOwnTracees = __WALL | __WNOTHREAD;
constexpr std::chrono::milliseconds kTracerPause{1};
constexpr std::chrono::seconds kTimeForThreads{1};  // A thread that execs does not end.

// These must run at full speed, and none of them ends its process.
bool is_of_library(std::string_view thread) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"holdfast", "holdfast-close", "holdfast-job", "holdfast-last", "holdfast-look",
       "holdfast-outset", "holdfast-save", "holdfast-saver", "holdfast-saving", "holdfast-tidy"});
  return thread.starts_with(kThreadOfRank) || std::ranges::count(kNames, thread) > 0;
}

bool is_job_control(int signal) {
  return signal == SIGSTOP || signal == SIGTSTP || signal == SIGTTIN || signal == SIGTTOU;
}

bool would_die_of(pid_t thread, int signal) {
  constexpr std::array kHarmless{SIGCHLD, SIGCONT, SIGURG, SIGWINCH};
  return !is_job_control(signal) && std::ranges::count(kHarmless, signal) == 0 &&
         !has_handler(thread, signal) && !ignores(thread, signal);
}

// For a thread that has stopped at a system call. Unlike its registers, this file has one layout on
// every processor.
bool is_about_to_end(pid_t thread) {
  std::ifstream file(fmt::format("/proc/{}/syscall", thread));
  int64_t call = -1;
  std::array<uint64_t, 3> arguments{};
  file >> call >> std::hex >> arguments[0] >> arguments[1] >> arguments[2];
  if (call == SYS_exit_group || call == SYS_execve) return true;
  const uint64_t signal = call == SYS_kill ? arguments[1] : call == SYS_tgkill ? arguments[2] : 0;
  if (signal != SIGKILL) return false;
  const auto target = static_cast<pid_t>(arguments[0]);
  return target == 0 || target == -getpgid(thread) ||
         access(fmt::format("/proc/{}/task/{}", thread, target).c_str(), F_OK) == 0;
}

// A tracer's stops, and ignored signals that only a traced thread takes, make calls such as
// epoll_wait fail with EINTR. This has the kernel repeat the call, unless a handler is to run.
void repeat_interrupted_call([[maybe_unused]] pid_t thread, [[maybe_unused]] int cause) {
#if defined(__x86_64__)
  constexpr int64_t kRestartUnlessHandled = -514;  // The kernel's ERESTARTNOHAND.
  user_regs_struct registers{};
  if (ptrace(PTRACE_GETREGS, thread, nullptr, &registers) != 0) return;
  const auto call = static_cast<int64_t>(registers.orig_rax);
  if (call < 0 || call == SYS_close || static_cast<int64_t>(registers.rax) != -EINTR) return;
  if (cause == kStopAtSystemCall) {
    // The kernel is sure to act on that code only after a stop of the other kinds.
    ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr);
  } else {
    registers.rax = static_cast<uint64_t>(kRestartUnlessHandled);
    ptrace(PTRACE_SETREGS, thread, nullptr, &registers);
  }
#endif
}

// All calls must come from one thread, whose end lets the rest of the traced threads go.
class Tracer {
 public:
  // Returns false for a rank of which no thread can be traced.
  bool watch(pid_t process) {
    if (!watched_.insert(process).second || !has_thread(process, kThreadOfRank)) return true;
    const size_t known = traced_.size();
    std::string own_name;  // The program's threads inherit it.
    std::getline(std::ifstream(fmt::format("/proc/{}/comm", process)), own_name);
    std::error_code error;
    for (std::filesystem::directory_iterator each(fmt::format("/proc/{}/task", process), error);
         each != std::filesystem::directory_iterator(); each.increment(error)) {
      pid_t thread = 0;
      std::string name;
      std::getline(std::ifstream(each->path() / "comm"), name);
      if (!absl::SimpleAtoi(each->path().filename().native(), &thread)) continue;
      if (thread != process && name != own_name && is_of_library(name)) continue;
      constexpr intptr_t kOptions = PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACECLONE;
      if (ptrace(PTRACE_SEIZE, thread, nullptr, kOptions) != 0) continue;
      traced_.insert(thread);
      ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr);
    }
    return traced_.size() > known;
  }

  // Waits for news of a thread, or for a signal. Returns false if no thread is left.
  bool follow() {
    siginfo_t news{};
    if (waitid(P_ALL, 0, &news, WEXITED | WSTOPPED | WNOWAIT | kOwnTracees) != 0) {
      return errno == EINTR;
    }
    traced_.insert(news.si_pid);
    if (take(news.si_pid, news.si_code != CLD_TRAPPED)) return true;
    // Until its owner waits for it, a child that has ended hides the others' news.
    for (const pid_t thread : traced_) take(thread, /*may_have_ended=*/true);
    std::this_thread::sleep_for(kTracerPause);
    return true;
  }

  // The first thread that tried to end a process does so, before another can give it its own code.
  void release() const {
    std::map<pid_t, pid_t> first_of;
    for (const auto& [thread, signal] : kept_) {
      if (!first_of.emplace(process_of(thread), thread).second) continue;
      ptrace(PTRACE_DETACH, thread, nullptr, signal);
    }
    const auto deadline = std::chrono::steady_clock::now() + kTimeForThreads;
    for (const auto& [process, thread] : first_of) {
      while (!thread_has_ended(thread) && std::chrono::steady_clock::now() < deadline) {
        std::this_thread::sleep_for(kTracerPause);
      }
    }
    for (const auto& [thread, signal] : kept_) ptrace(PTRACE_DETACH, thread, nullptr, signal);
  }

 private:
  // It leaves the exit code of a child to that child's Process.
  bool take(pid_t thread, bool may_have_ended) {
    const int ends = may_have_ended && !is_child(thread) ? WEXITED : 0;
    siginfo_t news{};
    waitid(P_PID, thread, &news, ends | WSTOPPED | WNOHANG | kOwnTracees);
    if (news.si_code == CLD_TRAPPED) on_stop(thread, news.si_status & 0xff, news.si_status >> 8);
    return news.si_pid != 0;
  }

  void on_stop(pid_t thread, int cause, int event) {
    const bool is_signal = event == 0 && cause != kStopAtSystemCall;
    const intptr_t signal = is_signal ? cause : 0;
    if (is_signal ? would_die_of(thread, cause) : event == 0 && is_about_to_end(thread)) {
      kept_.emplace_back(thread, signal);
    } else if (event != 0 && is_job_control(cause)) {
      ptrace(PTRACE_LISTEN, thread, nullptr, nullptr);
    } else {
      repeat_interrupted_call(thread, cause);
      const bool is_passed = is_signal && pass_to_first_thread(thread, cause);
      ptrace(PTRACE_SYSCALL, thread, nullptr, is_passed ? 0 : signal);
    }
  }

  // Linux gives a process's signal to its first thread, unless that blocks it or is in one of our
  // stops. Python relies on that to wake up. Returns whether `thread` is rid of the signal.
  bool pass_to_first_thread(pid_t thread, int signal) {
    siginfo_t origin{};
    if (ptrace(PTRACE_GETSIGINFO, thread, nullptr, &origin) != 0) return false;
    if (origin.si_code == SI_TKILL && origin.si_pid == getpid()) {
      if (const auto passed = passed_.find({thread, signal}); passed != passed_.end()) {
        ptrace(PTRACE_SETSIGINFO, thread, nullptr, &passed->second);
      }
      return false;
    }
    const pid_t process = process_of(thread);
    const bool is_for_process = origin.si_code == SI_USER
                                    ? origin.si_pid != process
                                    : origin.si_code == SI_KERNEL && signal == SIGALRM;
    if (!is_for_process || thread == process || !has_handler(process, signal) ||
        masks(process, signal) || thread_has_ended(process) ||
        std::ranges::count(kept_, process, &Kept::first) > 0) {
      return false;
    }
    passed_[{process, signal}] = origin;
    return syscall(SYS_tgkill, process, process, signal) == 0;
  }

  using Kept = std::pair<pid_t, intptr_t>;  // With the signal that it is yet to take, or 0.

  std::set<pid_t> watched_;                            // Processes.
  std::set<pid_t> traced_;                             // Threads.
  std::vector<Kept> kept_;                             // Earliest first.
  std::map<std::pair<pid_t, int>, siginfo_t> passed_;  // By first thread and signal.
};

}  // namespace

ExitGuard::ExitGuard(const std::function<void(const Watch&)>& choose) {
  struct sigaction interrupts_wait {};
  interrupts_wait.sa_handler = [](int) {};
  sigaction(kWakesTracer, &interrupts_wait, nullptr);
  std::promise<void> chosen;
  const std::future<void> has_chosen = chosen.get_future();
  thread_ = std::thread([this, &choose, chosen = std::move(chosen)]() mutable {
    sigset_t wakes;
    sigemptyset(&wakes);
    sigaddset(&wakes, kWakesTracer);
    pthread_sigmask(SIG_UNBLOCK, &wakes, nullptr);
    Tracer tracer;
    choose([&](pid_t process) { has_missed_rank_ |= !tracer.watch(process); });
    chosen.set_value();
    while (!is_lifted_ && tracer.follow()) continue;
    tracer.release();
    has_ended_ = true;
  });
  has_chosen.wait();
}

ExitGuard::~ExitGuard() {
  is_lifted_ = true;
  while (!has_ended_) {
    pthread_kill(thread_.native_handle(), kWakesTracer);
    std::this_thread::sleep_for(kTracerPause);
  }
  thread_.join();
}

}  // namespace holdfast::tools
