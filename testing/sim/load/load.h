#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "testing/harness/load/histogram.h"
#include "testing/sim/load/clients.h"
#include "testing/sim/load/flood.h"

namespace holdfast::sim {

// What the calls of healthy ranks met with.
struct Experience {
  uint64_t calls = 0;
  uint64_t errors = 0;
  harness::Histogram latencies;
  // The longest that a range was unusable: from the start of a call until it succeeded or, if it
  // failed, until another in that range did.
  Span stall{};
};

// Open-loop small calls from all ranks, at random moments, on keys spread over all ranges. Every
// call on a fixed sample of the keys goes into the history.
class Load {
 public:
  Load(Cluster& cluster, Clients& clients, uint64_t seed, std::string prefix = "key/");
  static harness::WorkloadOptions workload_for(const Layout& layout, std::string prefix = "key/");

  void set_rate(double calls_per_second) { flood_.pour(calls_per_second); }
  // The rank has been struck by a fault, so its own calls no longer count.
  void excuse(Rank rank) { excused_[rank.value] = true; }
  // Reads a key of each range whose last call failed. When calls are few, its stall would
  // otherwise be counted until the next one happens to come.
  void retry_failing(absl::FunctionRef<std::string(RangeId)> key_in);
  // Since this was last called.
  Experience take_experience() { return std::exchange(experience_, {}); }
  // The longest stall and the errors since this was last called, whatever take_experience took.
  std::pair<Span, uint64_t> take_latest() { return std::exchange(latest_, {}); }
  // Runs the job until it is calm: every call succeeds within 100 ms, and no healthy rank is
  // suspended. Returns how long after `since` that began, or nothing if later than `limit`.
  std::optional<Span> await_calm(Instant since, Span limit);
  [[nodiscard]] bool is_excused(Rank rank) const { return excused_[rank.value]; }

 private:
  void make_call(Process& process, Answer counted);
  void on_answer(RangeId range, Instant began, const Outcome& outcome);

  Cluster& cluster_;
  Clients& clients_;
  Flood flood_;
  harness::Workload workload_;
  std::vector<bool> excused_;
  std::vector<Instant> failing_since_;  // By range.
  uint32_t retries_ = 0;
  Experience experience_;
  std::pair<Span, uint64_t> latest_;
  Instant last_troubled_{};  // When the latest call began that failed or was slow.
};

}  // namespace holdfast::sim
