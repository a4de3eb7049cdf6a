#pragma once

#include <span>

#include "node/bootstrap/start_context.h"

// Ranks that have died between their registration and the launch. The job starts without them, and
// then treats them like any that die a moment later.
namespace holdfast::core {

// Those of `suspects` at whose registered address nothing listens, or no kernel answers.
std::vector<Rank> unreachable_among(StartContext& start, const Secret& meeting,
                                    std::span<const Registration> ranks,
                                    std::span<const Rank> suspects);

// Whether a job of `size` ranks can ever have started without so many.
constexpr bool may_be_absent(size_t count, size_t size) { return 2 * count < size; }

// Whether the job of view 0 would carry on by itself. `absent` is sorted.
bool can_start_without(const View& view, std::span<const Rank> absent);

}  // namespace holdfast::core
