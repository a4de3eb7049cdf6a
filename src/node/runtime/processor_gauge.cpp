#include "node/runtime/processor_gauge.h"

#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <numeric>
#include <optional>
#include <set>

#include "node/runtime/clock.h"
#include "node/runtime/process_state.h"
#include "node/runtime/thread.h"

namespace holdfast::core {
namespace {

// A reading opens a file for each process, and many nodes may be asking.
constexpr Duration kProcessorUseStaysFresh = std::chrono::milliseconds(250);
// A machine that has never lost any time is probably not virtual.
constexpr Duration kNoLossStaysFresh = std::chrono::seconds(10);

std::optional<uint64_t> user_ticks_of(pid_t process) {
  constexpr int kFieldsBeforeUserTime = 11;  // After the name, which may contain spaces.
  const std::string stat = proc_file(fmt::format("/proc/{}/stat", process).c_str()).str();
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  std::string skipped;
  for (int field = 0; field < kFieldsBeforeUserTime; ++field) fields >> skipped;
  uint64_t ticks = 0;
  return fields >> ticks ? std::optional(ticks) : std::nullopt;
}

}  // namespace

ProcessorGauge::Ticks ProcessorGauge::ticks_of(const Cores& processors) const {
  Ticks sum;
  std::istringstream lines = proc_file(stat_file_);
  std::string line;
  std::getline(lines, line);  // The sum for all processors.
  while (std::getline(lines, line) && line.starts_with("cpu")) {
    std::istringstream fields(line.substr(3));
    int processor = 0;
    std::array<uint64_t, 7> ticks{};  // User, nice, system, idle, iowait, irq and softirq.
    fields >> processor;
    for (uint64_t& each : ticks) fields >> each;
    if (!fields || processor >= Cores::kMost || !processors.has(processor)) continue;
    sum.kept += std::reduce(ticks.begin(), ticks.end());
    sum.programs += ticks[0] + ticks[1];
    if (uint64_t stolen = 0; fields >> stolen) sum.stolen += stolen;
  }
  return sum;
}

ProcessorUse ProcessorGauge::read(absl::FunctionRef<std::vector<pid_t>()> job) {
  if (read_clock() < read_at_ + kProcessorUseStaysFresh) return last_;
  last_ = {};
  Cores processors;
  const std::vector<pid_t> listed = job();
  // One process may run several ranks.
  for (const pid_t process : std::set(listed.begin(), listed.end())) {
    const Cores allowed = Cores::of_process(process);
    const std::optional<uint64_t> ticks = user_ticks_of(process);
    if (!ticks || allowed.empty()) continue;
    processors.add(allowed);
    processors.add(Thread::cores());  // Its ticks include those of the library's threads.
    last_.job += *ticks;
    last_.scope += static_cast<uint64_t>(process) * CPU_SETSIZE;
  }
  last_.scope += processors.count();
  const Ticks ticks = ticks_of(processors);
  last_.all = ticks.kept;
  last_.programs = ticks.programs;
  read_at_ = read_clock();
  return last_;
}

double ProcessorGauge::stolen_share() {
  if (read_clock() < look_at_) return stolen_share_;
  Cores processors = Cores::of_process(getpid());
  processors.add(Thread::cores());
  const Ticks now = ticks_of(processors);
  const Ticks before = std::exchange(last_look_, now);
  stolen_share_ = 0;
  if (before.kept > 0 && now.kept >= before.kept && now.stolen > before.stolen) {
    const auto stolen = static_cast<double>(now.stolen - before.stolen);
    stolen_share_ = stolen / (stolen + static_cast<double>(now.kept - before.kept));
  }
  look_at_ = read_clock() + (now.stolen > 0 ? kProcessorUseStaysFresh : kNoLossStaysFresh);
  return stolen_share_;
}

}  // namespace holdfast::core
