#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "protocol/membership/view/view.h"

// What a view says of the ranges that may go on without a late holder. See journal/benches.md.
namespace holdfast::core {

inline constexpr size_t kMostBenched = 2;
// Any that take a note and any that are read have one in common.
inline constexpr size_t kNotaries = 5;
inline constexpr size_t kNotariesToWrite = 4;
inline constexpr size_t kNotariesToRead = kNotaries + 1 - kNotariesToWrite;

using MemberTest = absl::FunctionRef<bool(Member)>;

// Those of a roster that would begin now. None if the list could bench nobody, or the job lacks
// the nodes.
Members notaries_for(const View& view, RangeId id);

// Whether these members of the list may go on without the others.
bool is_quorum(const View& view, RangeId id, const Members& members);
// Whether the range has a holder to spare, and the notaries to say so.
bool can_bench(const View& view, RangeId id);
// Whether each range that lists `who` could bench it. Takes time in proportion to the job.
bool can_go_round(const View& view, Member who);

// Whether a write may have been acknowledged without any of the members that are `present`.
bool may_all_be_benched(const View& view, RangeId id, MemberTest present);
// Whether the members and notaries that are `present` know of the newest lineup that was in force.
bool can_elect(const View& view, RangeId id, MemberTest present);
// Whether too few are left for that, so that only the user's word lets the range serve again.
bool is_undecidable(const View& view, RangeId id);
// The same if all that are taken for dead are so, though a holder is not.
bool seems_undecidable(const View& view, RangeId id);
// Whether no wait brings the range back, unless ranks that are taken for dead return.
bool needs_the_dead(const View& view, RangeId id);
// Whether an election may yet be won, but not by those that stay without `notary`.
bool needs_notary(const View& view, RangeId id, Member notary, MemberTest stays);

// How long a primary that needs no new list waits before it asks for a new roster. Nothing if the
// present one will do.
std::optional<Duration> wait_for_new_roster(const View& view, RangeId id);

}  // namespace holdfast::core
