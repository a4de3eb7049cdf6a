#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>

#include "base/erasure.h"
#include "protocol/kademlia/layout.h"

namespace holdfast::core {

// Blocks at Level::kFull keep the chance that a random 5% of nodes take any of them below this.
inline constexpr double kMostChanceOfBlockLoss = 1.0 / 4000;

using Keepers = absl::InlinedVector<Rank, kMostRows>;

// What a block would survive. Promise 1 holds from kThin on, and the odds at 5% only at kFull.
enum class Level : uint8_t {
  kCritical,  // Two crashes could lose it, or it has too few rows already.
  kUnsafe,    // The loss of a domain could.
  kThin,
  kFull,
};

// The one judge of a block that has a row on each of `keepers`, which are of one crew.
Level level_of(const Layout& layout, uint32_t data_rows, std::span<const Rank> keepers);

// For Layout::margin_of. It counts hits on the whole crew, so it holds whichever keepers each block
// lacks, and however many data rows it has.
uint32_t margin_for_odds(const Layout& layout, uint32_t crew_size);

struct CodeChoice {
  Code code;
  Keepers keepers;  // One for each row, on distinct nodes, in the order of their IDs.
};

// How to code a block of `range` on the `eligible` ranks of its crew. Nothing if whole copies would
// take no more memory. It is at Level::kFull without any one of its keepers.
std::optional<CodeChoice> choose_code(const Layout& layout, RangeId range,
                                      absl::FunctionRef<bool(Rank)> eligible);

// A code for keepers that are short of memory, and fewer than the crew has. It has one more data
// row than `usual`, and so is as safe and as large as a block that has lost one keeper. Nothing if
// that would be below Level::kFull, or if the whole crew has no such code.
std::optional<CodeChoice> leaner_code(const Layout& layout, RangeId range, CodeChoice usual);

// Whether a job codes its blocks. One that has asked for a number of copies does not, and nor does
// one of a shape for which coding does not pay.
bool codes_blocks(const Layout& layout, uint32_t asked_copies);

// Whether the job promises to survive the loss of a domain. One that was launched in a single
// domain never does, as neither its placement nor its memory was planned for that.
bool has_domains(const Layout& layout);

// The most of `keepers` that any two nodes have, or any one domain if the job has_domains().
uint32_t most_lost_to_a_fault(const Layout& layout, std::span<const Rank> keepers);

// Whether those are all on one node, or in one domain if the job has several.
bool is_one_fault(const Layout& layout, std::span<const Rank> ranks);

// Whether `data_rows` of `keepers` are left after the loss of any two nodes or any one domain.
inline bool survives_faults(const Layout& layout, uint32_t data_rows,
                            std::span<const Rank> keepers) {
  return keepers.size() >= data_rows + most_lost_to_a_fault(layout, keepers);
}

}  // namespace holdfast::core
