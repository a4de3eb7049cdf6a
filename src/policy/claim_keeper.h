#pragma once

#include <filesystem>
#include <memory>

#include "rank/rank.h"
#include "runtime/background_tasks.h"
#include "wire/saving.h"

namespace holdfast::core {

// Makes a running store's claim on its series (policy/tenancy) again whenever that is missing,
// unless the store has lost the right to save there.
class ClaimKeeper {
 public:
  ClaimKeeper(LocalRank& rank, const SavePlan& plan);

  // Call at least once a second, with whether this rank has the duty. It never blocks.
  void maintain(bool is_keeper);
  void stop();  // Waits briefly for the file system.

 private:
  class Claim;

  LocalRank& rank_;
  const std::shared_ptr<Claim> claim_;  // A look that hangs may outlast this.
  BackgroundTasks background_;
  Time next_look_;
  bool is_keeper_ = false;
};

// For a store that starts, and to which none of the `known` has answered. If the series has a
// keeper on this host all the same, this waits for it to make its claim again.
void await_lost_claim(const std::filesystem::path& series, const std::vector<Tenant>& known,
                      Time until);

}  // namespace holdfast::core
