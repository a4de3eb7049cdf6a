#include "tools/system/exit_guard.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <future>
#include <map>
#include <set>

#include "tools/system/process_tree.h"

namespace holdfast::tools {
namespace {

constexpr std::string_view kThreadOfRank = "holdfast:";  // See core::name_of_rank_thread.
constexpr int kWakesTracer = SIGTRAP;
constexpr int kStopAtSystemCall = SIGTRAP | 0x80;
constexpr int kOwnTracees = __WALL | __WNOTHREAD;
constexpr std::chrono::milliseconds kTracerPause{1};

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

// All calls must come from one thread, whose end lets the rest of the traced threads go.
class Tracer {
 public:
  // Returns false for a rank of which no thread can be traced.
  bool watch(pid_t process) {
    if (!watched_.insert(process).second || !has_thread(process, kThreadOfRank)) return true;
    const size_t known = traced_.size();
    std::error_code error;
    for (std::filesystem::directory_iterator each(fmt::format("/proc/{}/task", process), error);
         each != std::filesystem::directory_iterator(); each.increment(error)) {
      pid_t thread = 0;
      std::string name;
      std::ifstream(each->path() / "comm") >> name;
      if (!absl::SimpleAtoi(each->path().filename().native(), &thread)) continue;
      if (thread != process && name.starts_with("holdfast")) continue;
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

  void release() const {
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
      kept_[thread] = signal;
    } else if (event != 0 && is_job_control(cause)) {
      ptrace(PTRACE_LISTEN, thread, nullptr, nullptr);
    } else {
      ptrace(PTRACE_SYSCALL, thread, nullptr, signal);
    }
  }

  std::set<pid_t> watched_;         // Processes.
  std::set<pid_t> traced_;          // Threads.
  std::map<pid_t, intptr_t> kept_;  // With the signal that each is yet to take, or 0.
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
