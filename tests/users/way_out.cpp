// A rank that waits for the key "go", and then fails with status 3 in the way that it is told.
#include <malloc.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <fstream>
#include <new>
#include <stdexcept>
#include <string_view>

#include "holdfast/store.h"

namespace {

holdfast_store* store = nullptr;
void* volatile kept = nullptr;

void use_up_memory() {
  size_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages;
  const rlim_t bytes = pages * static_cast<rlim_t>(getpagesize()) + (rlim_t{8} << 20);
  const rlimit limit{bytes, bytes};
  setrlimit(RLIMIT_AS, &limit);
  for (size_t size = 1 << 20; size >= 16; size /= 4) {
    do {
      kept = std::malloc(size);
    } while (kept != nullptr);
  }
}

// A wait works on the rank between its sleeps, and an exit in the midst of that is a crash. So the
// alarm is blocked, but for within epoll_wait below.
void ring_only_while_asleep() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGALRM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int epoll_wait(int poller, epoll_event* events, int most, int timeout) {
  sigset_t blocked;
  pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  if (timeout != 0 && gettid() == getpid()) sigdelset(&blocked, SIGALRM);
  return epoll_pwait(poller, events, most, timeout, &blocked);
}

int main(int /*count*/, char** arguments) {
  const std::string_view way = arguments[1];
  mallopt(M_ARENA_MAX, 1);  // So that the rank has no heap of its own to fall back on.
  if (holdfast_open(nullptr, &store).status != HOLDFAST_OK) return 2;
  if (holdfast_wait(store, "go", 2, 0, HOLDFAST_FOREVER).status != HOLDFAST_OK) return 2;
  if (way == "static") {
    static const holdfast::Store closed_by_its_destructor(store);
  } else if (way == "handler") {
    std::atexit([] { holdfast_close(store, HOLDFAST_FOREVER); });
  } else if (way == "quick") {
    std::quick_exit(3);
  } else if (way.starts_with("signal")) {
    std::signal(SIGALRM, [](int) { std::exit(3); });  // NOLINT(bugprone-signal-handler)
    if (way == "signal_in_wait") ring_only_while_asleep();
    alarm(1);
    if (way == "signal_in_wait") holdfast_wait(store, "never", 5, 0, HOLDFAST_FOREVER);
    holdfast_close(store, HOLDFAST_FOREVER);
  } else if (way == "malloc") {
    use_up_memory();
  } else if (way == "new_handler") {
    std::set_new_handler([] { std::abort(); });
    use_up_memory();
  } else {
    try {
      const holdfast::Store left_while_unwinding(store);
      throw std::runtime_error("failed");
    } catch (const std::runtime_error&) {
      _exit(3);
    }
  }
  return 3;
}
