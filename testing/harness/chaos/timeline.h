#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "testing/harness/chaos/costs.h"
#include "testing/harness/chaos/stages.h"
#include "testing/harness/checker/checker.h"
#include "testing/harness/load/histogram.h"
#include "wire/stats.h"

namespace holdfast::harness {

// What some ranks saw in one step of the load.
struct Tick {
  uint64_t calls = 0;  // That were answered.
  uint64_t written_bytes = 0;
  uint64_t requests_sent = 0;
  uint64_t repair_bytes = 0;
  uint64_t unsafe_blocks = 0;  // Coded ones that were outside promise 1 or the odds at its end.
  // On healthy ranks only.
  uint64_t errors = 0;
  uint64_t small_errors = 0;
  Duration slowest{};
  Duration slowest_unstarved{};  // Less the time in which its caller waited for a processor.
  Duration stall{};              // The longest from a call's first try to an answer.
  Duration small_stall{};        // The same, without the calls that move blocks.
  Histogram latencies;           // Of small calls, from when they were due.

  [[nodiscard]] Duration latency(double share) const {
    return std::chrono::ceil<Duration>(latencies.quantile(share));
  }
  void merge(const Tick& other);
  HOLDFAST_FIELDS(calls, written_bytes, requests_sent, repair_bytes, unsafe_blocks, errors,
                  small_errors, slowest, slowest_unstarved, stall, small_stall, latencies)
};

// What the ranks made of one of the plan's bursts.
struct BurstNote {
  uint64_t bytes = 0;
  Duration length{};  // Until the last rank had finished or given up.
  uint64_t unfinished_ranks = 0;
  HOLDFAST_FIELDS(bytes, length, unfinished_ranks)
};

// A call that took long. The verdict does not read these.
struct LongCall {
  core::Rank rank;
  core::Op op = core::Op::kGet;
  std::string key;
  core::Status status = core::Status::kOk;
  Duration end{};  // Since the Unix epoch.
  Duration took{};
  HOLDFAST_FIELDS(rank, op, key, status, end, took)
};

// What the history cannot show, as it may hold only a sample of the keys.
struct Findings {
  std::vector<Violation> violations;  // The first few.
  uint64_t audited_keys = 0;
  uint64_t audited_bytes = 0;
  uint64_t unrecorded_writes = 0;  // That were acknowledged during the load.
  uint64_t audited_writes = 0;     // Of those.
  uint64_t shed_calls = 0;         // Not made: too many were under way, or the rank fell behind.
  std::vector<BurstNote> bursts;
  // The longest of each, in falling order.
  std::vector<LongCall> late_calls;  // Tries during the load that came near the bound, or broke it.
  std::vector<LongCall> long_puts;   // In storing and filling, from the first try to the answer.

  void add(Violation violation);
  void merge(const Findings& other);
  HOLDFAST_FIELDS(violations, audited_keys, audited_bytes, unrecorded_writes, audited_writes,
                  shed_calls, bursts, late_calls, long_puts)
};

// A worker writes one of these for each tick, with what is new since the last.
struct Sample {
  static constexpr uint32_t kNoTick = UINT32_MAX;  // Before and after the load.

  uint32_t index = 0;
  Tick tick;
  Findings findings;
  Costs costs;
  core::Stats stats;
  HOLDFAST_FIELDS(index, tick, findings, costs, stats)
};

// A view, as the observer found it.
struct ViewNote {
  Duration at{};  // From the start of the load.
  core::Epoch epoch;
  uint64_t copies = 0;  // Holders that are up, over all ranges.
  uint32_t fewest_copies = 0;
  uint32_t fewest_domains = 0;
  uint32_t short_ranges = 0;
  uint32_t unavailable_ranges = 0;
  uint32_t suspended = 0;
  std::vector<core::Rank> newly_suspended;
  bool is_after_load = false;
  HOLDFAST_FIELDS(at, epoch, copies, fewest_copies, fewest_domains, short_ranges,
                  unavailable_ranges, suspended, newly_suspended, is_after_load)
};

// All that one machine, or after merging the whole job, saw of a run besides its history.
struct Timeline {
  std::string plan;
  Duration start{};  // Since the Unix epoch.
  std::vector<MachineNote> machines;
  std::vector<uint32_t> nodes;
  bool drops_packets = false;
  Duration opening{};  // From launch until the last rank had opened, and had stored its data.
  Duration loading{};
  Duration audited{};  // From the start until the last rank had audited, and had closed.
  Duration closed{};
  std::vector<Tick> ticks;
  std::vector<ViewNote> views;
  std::vector<ViewNote> later_views;  // In filling and the audit. The verdict does not read these.
  Findings findings;
  uint64_t held_bytes = 0;                               // One copy, when the load began.
  uint64_t lost_bytes = 0;                               // What the ranks that died held.
  std::vector<std::pair<std::string, uint64_t>> events;  // Sorted by name.
  std::vector<std::string> troubles;                     // Ranks that crashed or hung unasked.
  Costs costs;

  void merge(const Timeline& other);  // Throws std::runtime_error if it is of another run.
  void count_events(const std::vector<std::pair<std::string, uint64_t>>& more);
  HOLDFAST_FIELDS(plan, start, machines, nodes, drops_packets, opening, loading, audited, closed,
                  ticks, views, later_views, findings, held_bytes, lost_bytes, events, troubles,
                  costs)
};

inline constexpr std::string_view kTimelineExtension = ".timeline";

}  // namespace holdfast::harness
