#include "testing/harness/load/machine_gauge.h"

#include <algorithm>
#include <fstream>
#include <sstream>

#include "command/system/process_tree.h"
#include "testing/harness/history/history_file.h"
#include "testing/harness/load/resources.h"
#include "testing/harness/load/workload.h"

namespace holdfast::harness {
namespace {

MachineReading totals_since_boot(const std::vector<int>& cores) {
  const Duration jiffy = Duration(std::chrono::seconds(1)) / sysconf(_SC_CLK_TCK);
  MachineReading totals;
  std::ifstream counts("/proc/stat");
  std::string line;
  std::getline(counts, line);  // The sum over all cores.
  while (std::getline(counts, line) && line.starts_with("cpu")) {
    std::istringstream fields(line.substr(3));
    const auto next = [&] {
      int64_t number = 0;
      fields >> number;
      return number;
    };
    if (!std::ranges::binary_search(cores, next())) continue;
    for (Duration* total : {&totals.user, &totals.user, &totals.kernel, &totals.idle, &totals.disk,
                            &totals.kernel, &totals.kernel, &totals.stolen}) {
      *total += next() * jiffy;
    }
  }
  return totals;
}

Duration time_fixed_work() {
  const auto thread_time = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
  };
  constexpr int kSteps = 200'000;
  const Duration before = thread_time();
  volatile uint64_t sum = 0;
  for (int step = 0; step < kSteps; ++step) sum = Random::mix(sum + step);
  return thread_time() - before;
}

}  // namespace

void MachineReading::add(const MachineReading& other) {
  user += other.user;
  kernel += other.kernel;
  disk += other.disk;
  stolen += other.stolen;
  idle += other.idle;
  children += other.children;
  fixed_work += other.fixed_work;
}

MachineGauge::MachineGauge()
    : cores_(allowed_cores()),
      totals_(totals_since_boot(cores_)),
      thread_([this](const std::stop_token& stop) {
        std::mutex mutex;
        std::unique_lock lock(mutex);
        while (!stop.stop_requested()) {
          std::condition_variable_any().wait_for(lock, stop, kInterval, [] { return false; });
          read();
        }
      }) {}

std::vector<MachineReading> MachineGauge::finish() {
  thread_ = {};
  return std::move(readings_);
}

void MachineGauge::read() {
  const MachineReading before = std::exchange(totals_, totals_since_boot(cores_));
  readings_.push_back({.at = wall_time().time_since_epoch(),
                       .user = totals_.user - before.user,
                       .kernel = totals_.kernel - before.kernel,
                       // The kernel's count of this can fall.
                       .disk = std::max(totals_.disk - before.disk, Duration{}),
                       .stolen = totals_.stolen - before.stolen,
                       .idle = std::max(totals_.idle - before.idle, Duration{}),
                       .children = read_children(),
                       .fixed_work = time_fixed_work()});
}

// Misses what a child used between the last reading and its end.
Duration MachineGauge::read_children() {
  std::map<pid_t, Duration> before = std::exchange(child_totals_, {});
  Duration used{};
  for (const tools::Kin& process : tools::all_processes()) {
    if (process.parent != getpid()) continue;
    if (const std::optional<Duration> total = processor_time_if_running(process.id)) {
      child_totals_[process.id] = *total;
      used += *total - before[process.id];
    }
  }
  return used;
}

}  // namespace holdfast::harness
