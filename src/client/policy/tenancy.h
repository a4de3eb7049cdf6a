#pragma once

#include <filesystem>
#include <vector>

#include "node/rank/rank.h"
#include "node/runtime/clock.h"
#include "wire/saving.h"

namespace holdfast::core {

// The stores that the series names, which may have ended.
std::vector<Tenant> tenants_of(const std::filesystem::path& series);

// For saving a store that has no series of its own. Throws SnapshotError if another store saves in
// `series`, or has done so and this one does not carry it on.
void refuse_anothers_series(const std::filesystem::path& series, const SavePlan& plan);

// The directory through which to reach that store: its own, unless this host finds another job's
// record there, or none.
std::string where_to_ask(const std::filesystem::path& series, const Tenant& tenant);

// A series has one store at a time, or each would resume from what the other has saved. The series
// says how to reach that store, in its claim and in each snapshot. Nothing is released, as a
// store that has ended or died does not answer. One that was only silent is stopped by
// snapshot/series_fence. So a claim stays until the next start, whatever becomes of its store.
class Tenancy {
 public:
  // For the rank that chooses the outset. Throws SnapshotError if another store answers, which
  // takes seconds to tell unless that has finished or exited. It fills in the plan's tenant.
  // It ousts nobody once `meeting`, as in OutsetQuestion, has left the job's directory.
  void take(SavePlan& plan, const RankConfig& config, uint64_t meeting);
  [[nodiscard]] bool sees_claim() const;  // It has written one, and can read it.
  // For every rank once it has joined, so that others can find the store.
  void record(LocalRank& rank, const SavePlan& plan) const;

 private:
  std::filesystem::path claim_;      // The last that this rank has made.
  const Time began_ = read_clock();  // With the start.
};

}  // namespace holdfast::core
