#pragma once

#include <filesystem>
#include <vector>

#include "rank/rank.h"
#include "wire/saving.h"

namespace holdfast::core {

// The stores that the series names, which may have ended.
std::vector<Tenant> tenants_of(const std::filesystem::path& series);

// For saving a store that has no series of its own. Throws SnapshotError if another store saves in
// `series`, or has done so and this one does not carry it on.
void refuse_anothers_series(const std::filesystem::path& series, const SavePlan& plan);

// A series has one store at a time, or each would resume from what the other has saved. The series
// names that store's directory: first in a claim, and then in each snapshot. Nothing need be
// released, as a store that has ended or died does not answer there. One that was only silent is
// stopped by snapshot/series_fence.
class Tenancy {
 public:
  Tenancy() = default;
  Tenancy(const Tenancy&) = delete;
  Tenancy& operator=(const Tenancy&) = delete;
  ~Tenancy() { withdraw(); }

  // For rank 0, as it launches a store. Throws SnapshotError if another store answers, which takes
  // seconds to tell unless that has finished or exited.
  Tenant take(const std::filesystem::path& series, const RankConfig& config, const BatchJob& job);
  void record(LocalRank& rank);    // Once it has been launched, so that others can find it.
  void keep() { claim_.clear(); }  // The store has opened, so its claim outlasts this.

 private:
  void stake(const Tenant& tenant);
  void withdraw();

  std::filesystem::path claim_;  // Empty if there is none to withdraw.
  bool is_directory_ = false;    // It stands in for HOLDFAST_DIR.
};

}  // namespace holdfast::core
