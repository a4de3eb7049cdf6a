#pragma once

#include <vector>

#include "protocol/membership/view/view.h"

// What a view says of the ranks that store nothing. It lists only those to which something has
// happened, and a lost node adds no entry.
namespace holdfast::core {

// A thin rank that outlives its storers reaches another node by then.
inline constexpr Duration kTimeToClaimStrays = std::chrono::seconds(3);
// And one whose storers are paused, as it waits for them first.
inline constexpr Duration kTimeToLeaveSilentNode = std::chrono::seconds(10);

// Its guests' writes carry this, so that ranges refuse those of a process that has been replaced.
constexpr GuestLife life_of_thin(Member thin) {
  constexpr uint32_t kAboveAllMembers = uint32_t{1} << 31;
  return {kAboveAllMembers + thin.rank.value, thin.incarnation.value};
}

// As it was last reported.
ThinState reported_state(const View& view, Rank thin);
// That, but a rank has gone down with its node if neither its host nor a storer there is up.
ThinState present_state(const View& view, Rank thin);
// Whether any process of it has reached a storer.
bool has_opened(const View& view, Rank thin);
// The present states, sorted, of all that may differ from a healthy first process, at work or
// ended.
std::vector<ThinState> thin_exceptions(const View& view);

bool is_stale(const ThinState& report, const View& view);
bool is_stale(const ThinEnds& report, const View& view);
// Removes the reports that say only that a first process has opened or ended, and gives their bits.
std::vector<ThinEnds> take_plain_ends(std::vector<ThinState>& reports, const View& view);
// A report that the rank is dead, unless the view has heard of it. Only a launcher knows that of a
// process which never opened the store.
std::vector<ThinState> exit_before_open(const View& view, Rank thin);

// A report that makes the job expect a rank back that is down, as if it had just fallen silent.
std::vector<ThinState> await_restart(const View& view, Rank thin);

// Whether one that has yet to finish is down only because its node's storers are dead.
bool has_stranded_thin_ranks(const View& view);
size_t working_thin_ranks(const View& view);
// Whether one that has yet to finish fell silent in view `recent` or later.
bool expects_thin_rank_back(const View& view, Epoch recent);

}  // namespace holdfast::core
