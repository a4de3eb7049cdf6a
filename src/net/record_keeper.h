#pragma once

#include "net/connection.h"
#include "net/directory.h"
#include "net/errands.h"
#include "net/rank.h"

namespace holdfast::core {

// Keeps the job's record current, so that guests and restarts find ranks that still live. The
// first rank that is up writes it: in the job, or on each node if they share no directory.
class RecordKeeper {
 public:
  RecordKeeper(const RankConfig& config, const Identity& identity, Errands& errands)
      : config_(config), identity_(identity), errands_(errands) {}

  // Call once for each view.
  void review(const View& view);

 private:
  [[nodiscard]] bool is_keeper(const View& view) const;

  const RankConfig& config_;
  const Identity& identity_;
  Errands& errands_;
  JobRecord written_;
};

}  // namespace holdfast::core
