#pragma once

#include <string>
#include <vector>

#include "membership/view/view.h"
#include "wire/call.h"

// How far a job has come in loading its snapshot. This is part of the view, so no failure can lose
// it, a rank that joins learns it at once, and no key is needed for it.
namespace holdfast::core {

// The answer to Op::kLoaded.
struct LoadOrders {
  uint32_t shares_left = 0;
  std::vector<Rank> shares;  // Those of them that the asking rank should load.
  std::string failure;
  uint32_t steps = 0;
  HOLDFAST_FIELDS(shares_left, shares, failure, steps)
};

// At launch: one share for each rank.
RestoreState restore_of(const Layout& layout);

[[nodiscard]] bool is_stale(const LoadReport& report, const RestoreState& state);
// The first failure is final, so a restore ends the same way on every rank.
void apply_reports(RestoreState& state, const std::vector<LoadReport>& reports);

// A share is its own rank's while that is up, and otherwise falls to one that is.
LoadOrders orders_for(Rank rank, const View& view);

}  // namespace holdfast::core
