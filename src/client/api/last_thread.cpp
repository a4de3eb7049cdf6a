#include "client/api/last_thread.h"

#include <fmt/format.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "base/thread_slot.h"
#include "node/runtime/descriptor.h"
#include "node/runtime/process_state.h"
#include "node/runtime/thread.h"

namespace holdfast::core {
namespace {

constexpr auto kLookForLastThread = std::chrono::milliseconds(500);
constexpr uint32_t kUnwatched = UINT32_MAX;

std::atomic<uint32_t> watched_fork_depth = kUnwatched;

bool begins_watch() { return watched_fork_depth.exchange(fork_depth()) != fork_depth(); }

// A main thread that has ended still counts, as a zombie.
bool have_programs_threads_ended() try {
  const size_t own = Thread::running();
  const std::string status = proc_file("/proc/self/status").str();
  return status.find("\nState:\tZ") != std::string::npos &&
         status.find(fmt::format("\nThreads:\t{}\n", own + 1)) != std::string::npos &&
         Thread::running() == own;
} catch (const std::bad_alloc&) {
  return false;
}

void watch_for_last_thread(const sigset_t& programs_mask) {
  // It takes two looks, as threads of the library's may come and go during one.
  for (int looks = 0; looks < 2; looks = have_programs_threads_ended() ? looks + 1 : 0) {
    std::this_thread::sleep_for(kLookForLastThread);
    if (Thread::running() == 1) {
      watched_fork_depth = kUnwatched;
      if (Thread::running() == 1 || !begins_watch()) return;
    }
  }
  pthread_sigmask(SIG_SETMASK, &programs_mask, nullptr);
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
}

void on_openers_end(void* /*unused*/) {
  if (!begins_watch()) return;
  sigset_t mask;
  pthread_sigmask(SIG_BLOCK, nullptr, &mask);
  try {
    Thread("holdfast-last", [mask] { watch_for_last_thread(mask); }).detach();
  } catch (const std::exception&) {
    watched_fork_depth = kUnwatched;
  }
}

}  // namespace

void exit_after_programs_last_thread() {
  static ThreadSlot<void> opener(on_openers_end);
  opener.set(&opener);
}

}  // namespace holdfast::core
