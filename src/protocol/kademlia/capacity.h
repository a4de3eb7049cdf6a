#pragma once

#include <span>

#include "protocol/kademlia/layout.h"

namespace holdfast::core {

// User data may take four fifths of a rank's budget. The rest is for repair.
constexpr uint64_t for_user_data(uint64_t budget) { return budget / 5 * 4; }
// A copy for a range that cannot serve may take a rank up to this many times its budget.
inline constexpr uint64_t kOverdraft = 2;

// How many bytes the job may store, counting one copy, so that after any two nodes fail the rest
// have room for three. It is 0 if the ranks' own budgets see to that, as in any job of even nodes.
// `budgets` has an entry for each rank.
uint64_t safe_capacity(const Layout& layout, std::span<const uint64_t> budgets);

}  // namespace holdfast::core
