#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "testing/harness/load/workload.h"
#include "testing/sim/cluster.h"

namespace holdfast::sim {

// From this seed on, jobs erasure-code their blocks.
inline constexpr uint64_t kFirstCodedSeed = 1'000'000'000'000'000;
// From this one on, they also read by walks, stop clocks, and have faults aimed at their fills.
inline constexpr uint64_t kFirstCombinedSeed = 2 * kFirstCodedSeed;
// From this one on, a seed has no Plan, but is a run of sim/scarce_trial.
inline constexpr uint64_t kFirstScarceSeed = 3 * kFirstCodedSeed;
// From here on, budgets are small and snapshots are slow. Two seeds in three code their blocks.
inline constexpr uint64_t kFirstFullSeed = 4 * kFirstCodedSeed;
// From here on, jobs have notaries, holders are often late, and faults are aimed at their benches.
inline constexpr uint64_t kFirstBenchSeed = 5 * kFirstCodedSeed;

// The kinds of trouble that the nemesis draws from.
enum class Trouble : uint8_t {
  kKill,
  kPowerLoss,
  kPause,
  kStoppedClock,
  kFreeze,  // Of the whole job, with a staggered thaw.
  kPartition,
  kMute,
  kDeafen,
  kCut,
  kOneWayLink,
  kEstrangement,  // The victims reach the holders of the busiest range, and nobody else.
  kSlowLinks,
  kLastWords,  // They die, and what they sent last is still on its way.
  kBrokenConnections,
  kSkew,
  kStarvation,
  kSecondProcess,  // A rank is restarted while its old process still runs.
  kAbandonedJoin,  // The same while it is paused, by a process that may give up.
  kEarlyClose,
  kLeave,
  kRecover,    // The user declares the dead ranks dead, through any rank, whatever else goes on.
  kLostViews,  // The victims are cut off; the rest go on, restart a rank, and mostly die.
  kLast = kLostViews,
};

enum class Overload : uint8_t { kNone, kAmongFaults, kAlone };

// All that a seed decides before its run starts. Each seed turns on only some kinds of trouble and
// of call: a run with everything at once spends its time unavailable, and finds little.
struct Plan {
  Job job;
  harness::WorkloadOptions workload;
  double calls_per_second = 0;
  double retrying_share = 0;  // Of the calls. Those have `retry_for`.
  Duration retry_for{};
  double scan_chance = 0;      // And that of a lookup.
  Span time_per_saved_page{};  // No snapshots are saved if it is 0.
  Duration cut_patience{};
  bool short_of_memory = false;

  Span storm{};  // How long faults go on.
  Span fault_gap{};
  Span longest_fault{};
  std::vector<Trouble> troubles;  // Empty only if overload is alone.
  Overload overload = Overload::kNone;
  // Sending a message of one of these kinds may draw a fault on its sender or receiver.
  std::vector<std::string_view> aims;
  // The chance that a view which suspends running ranks draws a fault on them, before they hear.
  double ambush_chance = 0;
  // The chance that a view with fillers draws a fault on the members of such a range.
  double fill_strike_chance = 0;
  int fill_strike_latencies = 300;  // That fault comes at most so many latencies later.
  Span lateness_gap{};             // Between short faults of one holder. There are none if it is 0.
  double bench_strike_chance = 0;  // That a note draws a fault on most of its range's holders.
  std::vector<Site> other_sites;   // Where ranks may be restarted: spares, and the job's own nodes.
  double move_chance = 0;
  bool spares_council = true;  // Deaths leave a majority.
  bool spares_data = true;     // Deaths leave a copy of each key.
  bool strikes_again = false;  // Once the job has recovered, within what is promised.
  bool programs_fail = false;  // Ranks that leave do so after an error.
  bool drains = false;         // Ranks are drained instead, all at once.
  bool closes = false;

  [[nodiscard]] bool recovers() const;  // In the middle of the storm.
};

// With `overload_alone`, the seed's only fault is overload.
Plan draw_plan(uint64_t seed, bool overload_alone = false);
std::string describe(const Plan& plan);

}  // namespace holdfast::sim
