#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "protocol/membership/view/view.h"
#include "wire/call.h"

// How far a job has come in loading its snapshot. This is part of the view, so no failure can lose
// it, a rank that joins learns it at once, and no key is needed for it.
namespace holdfast::core {

// The answer to Op::kLoaded. For a rank that has been drained, nothing is left.
struct LoadOrders {
  uint32_t shares_left = 0;
  std::vector<Rank> shares;  // Those of them that the asking rank should load.
  std::string failure;
  uint32_t steps = 0;
  HOLDFAST_FIELDS(shares_left, shares, failure, steps)
};

// Which items of its files a share has. A full rank can be left out of a block, but not out of its
// own ranges. So if a rank may become full, no block is loaded until all else has its room.
enum class ShareKind : uint8_t { kAll, kAllButBlocks, kBlocks, kEnd };

// Shares are numbered by kind, and then by the rank whose files they have.
inline ShareKind kind_of_share(Rank share, uint32_t size) {
  return static_cast<ShareKind>(
      std::min(share.value / size, static_cast<uint32_t>(ShareKind::kEnd)));
}

// At launch: the shares of each rank. `budgets` may be empty.
RestoreState restore_of(const Layout& layout, std::span<const uint64_t> budgets);

[[nodiscard]] bool is_stale(const LoadReport& report, const RestoreState& state);
// The first failure is final, so a restore ends the same way on every rank. A failed read counts
// as one only on a share's third node, or once most nodes have had one.
void apply_reports(RestoreState& state, const std::vector<LoadReport>& reports,
                   const Layout& layout);

// A share is its own rank's while that is up and its node can read, and otherwise falls to another.
// A rank that has seen no progress asks for more `loaders` to each share, as a read may hang.
LoadOrders orders_for(Rank rank, const View& view, uint64_t loaders = 1);

}  // namespace holdfast::core
