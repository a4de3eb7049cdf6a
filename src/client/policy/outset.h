#pragma once

#include "client/config/options.h"
#include "client/policy/tenancy.h"
#include "snapshot/restore.h"

namespace holdfast::core {

// Which snapshot a job starts from. One rank chooses it for all at the launch, so a rank
// that only rejoins needs no snapshot, and a series is searched once in a job of any size.
class OutsetChooser {
 public:
  // Both must outlast this.
  OutsetChooser(const RankOptions& options, Tenancy& tenancy);

  // Sets what `config` says about snapshots. It refers to this until open_rank has returned.
  void configure(RankConfig& config) const;
  // Why the snapshot that HOLDFAST_RESTORE names cannot be read; empty if it can, or names none.
  [[nodiscard]] std::string problem() const { return named_ ? named_->problem() : ""; }
  // This rank's way to the snapshot that was chosen. If it has none, that has a problem().
  [[nodiscard]] Restore find(const RestoreSource& source) const;
  // For the log; empty if the job did just as it was told.
  [[nodiscard]] std::string describe(const RestoreSource& source) const;

 private:
  [[nodiscard]] SeriesExtents look_at_series() const;
  [[nodiscard]] Outset choose(const OutsetQuestion& question) const;
  [[nodiscard]] RestoreSource choose_source(const std::optional<DeadJob>& dead) const;
  [[nodiscard]] bool carries_series_on(const std::optional<DeadJob>& dead) const;
  void check_for_lost_writes(const RestoreSource& source, const std::optional<DeadJob>& dead,
                             bool follows_unsaved) const;
  [[nodiscard]] RestoreSource identify(const RestoreSource& chosen) const;
  [[nodiscard]] bool takes_place_of(const DeadJob& dead) const;
  [[nodiscard]] std::string newest_own(const DeadJob& dead = {}) const;
  [[nodiscard]] std::string source_of(const DeadJob& dead) const;
  [[nodiscard]] std::string as_told() const;

  const RankOptions& options_;
  Tenancy& tenancy_;
  bool names_series_ = false;
  std::optional<Restore> named_;  // If HOLDFAST_RESTORE names one snapshot.
};

}  // namespace holdfast::core
