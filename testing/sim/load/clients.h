#pragma once

#include <deque>

#include "testing/harness/history/history.h"
#include "testing/harness/load/workload.h"
#include "testing/sim/cluster.h"

namespace holdfast::sim {

// The application: it makes calls on the ranks, records them, and holds each to its deadline.
class Clients {
 public:
  Clients(Cluster& cluster, harness::History& history, harness::WorkloadOptions options,
          uint64_t seed);

  // From now on that share of the workload's calls has this retry_for.
  void retry(double share, Duration retry_for) { retrying_ = {share, retry_for}; }
  // The workload's next call on this process.
  void act(Process& process);
  // A recorded call. A write that ends unknown is settled later, by the same process.
  void call(Process& process, Call call, Answer answer = nullptr, bool audit = false);
  // Runs the job until the answer comes. Only reads and writes of keys are recorded.
  Outcome call_and_wait(Process& process, Call call, bool audit = false);
  // Pages through every range, and records the scan if it meets no error.
  void scan(Process& process);

  [[nodiscard]] harness::Workload& workload_of(const Process& process);
  [[nodiscard]] size_t in_flight() const { return in_flight_; }
  [[nodiscard]] size_t retrying_in_flight() const { return retrying_in_flight_; }
  // No more settles are begun.
  void stop() { stopped_ = true; }

 private:
  void timed(Process& process, const Call& call, Answer answer);
  void settle_later(Process& process, const std::string& key, uint64_t ticket);
  void scan_page(Process& process, const std::shared_ptr<harness::Scan>& scan, uint32_t range,
                 const Page& last);

  Cluster& cluster_;
  harness::History& history_;
  harness::WorkloadOptions options_;
  uint64_t seed_;
  Dice dice_;
  std::deque<harness::Workload> workloads_;  // By process.
  std::pair<double, Duration> retrying_;
  size_t in_flight_ = 0;
  size_t retrying_in_flight_ = 0;
  bool stopped_ = false;
};

}  // namespace holdfast::sim
