#include "testing/harness/load/resources.h"

#include <fmt/format.h>
#include <sched.h>

#include <fstream>

#include "command/system/files.h"

namespace holdfast::harness {

std::vector<int> allowed_cores() {
  cpu_set_t set;
  tools::checked(sched_getaffinity(0, sizeof set, &set), "cannot list this process's cores");
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

// The count is read again after each kGrain, and until no longer wait has come in between.
core::Duration unstarved_time() {
  using Clock = std::chrono::steady_clock;
  constexpr auto kGrain = std::chrono::milliseconds(10);
  thread_local Clock::time_point read_at;
  thread_local int64_t waited_ns = 0;
  while (true) {
    const Clock::time_point now = Clock::now();
    if (now < read_at + kGrain) {
      return std::chrono::duration_cast<core::Duration>(now.time_since_epoch() -
                                                        std::chrono::nanoseconds(waited_ns));
    }
    read_at = now;
    int64_t ran_ns = 0;
    thread_local std::ifstream counts("/proc/thread-self/schedstat");
    counts.seekg(0) >> ran_ns >> waited_ns;
  }
}

core::Duration processor_time(pid_t process) {
  if (const auto time = processor_time_if_running(process)) return *time;
  throw std::runtime_error(fmt::format("process {} is not running", process));
}

std::optional<core::Duration> processor_time_if_running(pid_t process) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(process, &clock) != 0 || clock_gettime(clock, &time) != 0) {
    return std::nullopt;
  }
  return std::chrono::seconds(time.tv_sec) + core::Duration(time.tv_nsec / 1000);
}

uint64_t private_bytes(pid_t process) {
  uint64_t mapped = 0;
  uint64_t resident = 0;
  uint64_t shared = 0;
  std::ifstream(fmt::format("/proc/{}/statm", process)) >> mapped >> resident >> shared;
  return (resident - shared) * getpagesize();
}

}  // namespace holdfast::harness
