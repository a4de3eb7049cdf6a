#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>

#include "base/erasure.h"
#include "protocol/kademlia/layout.h"

namespace holdfast::core {

// A code keeps the chance that a random 5% of nodes take any block below this, even with one keeper
// of each crew missing.
inline constexpr double kMostChanceOfBlockLoss = 1.0 / 4000;

using Keepers = absl::InlinedVector<Rank, kMostRows>;

struct CodeChoice {
  Code code;
  Keepers keepers;  // One for each row, on distinct nodes, in the order of their IDs.
};

// How to code a block of `range` on the `eligible` ranks of its crew. Nothing if whole copies would
// take no more memory. It survives_faults() without any one of its keepers.
std::optional<CodeChoice> choose_code(const Layout& layout, RangeId range,
                                      absl::FunctionRef<bool(Rank)> eligible);

// A code for keepers that are short of memory, and fewer than the crew has. It has one more data
// row than `usual`, and so is as safe and as large as a block that has lost one keeper. Nothing if
// that would not survive_faults(), or if the whole crew has no such code.
std::optional<CodeChoice> leaner_code(const Layout& layout, RangeId range, CodeChoice usual);

// Whether a job codes its blocks. One that has asked for a number of copies does not, and nor does
// one of a shape for which coding does not pay.
bool codes_blocks(const Layout& layout, uint32_t asked_copies);

// The most of `keepers` that any two nodes have, or any one domain if the job has several.
uint32_t most_lost_to_a_fault(const Layout& layout, std::span<const Rank> keepers);

// Whether those are all on one node, or in one domain if the job has several.
bool is_one_fault(const Layout& layout, std::span<const Rank> ranks);

// Whether the chance that a random 5% of nodes take any key would stay below kMostChanceOfLoss, if
// every block had only `rows`, of which it can do without `spare`.
bool keeps_the_odds(const Layout& layout, uint32_t rows, uint32_t spare);

// Whether `data_rows` of `keepers` are left after the loss of any two nodes or any one domain.
inline bool survives_faults(const Layout& layout, uint32_t data_rows,
                            std::span<const Rank> keepers) {
  return keepers.size() >= data_rows + most_lost_to_a_fault(layout, keepers);
}

}  // namespace holdfast::core
