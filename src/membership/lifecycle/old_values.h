#pragma once

#include "membership/view/view.h"

// What ranks that are now gone may have done without the survivors' knowledge.
namespace holdfast::core {

// Whether `old` is one seat of two. A majority would take both, so the other replaces it alone.
bool needs_force(Member old, const View& view);
// A firewall refuses connections as a dead process's host does, so each seat could replace the
// other. That takes a record of restarts to rule out, or the word of the old process's kernel.
bool may_force(const Join& join, bool restarts_on_record);

// Whether `restart` is on record for this era, but is not in `view`.
bool is_unseen(const Restart& restart, const View& view);
// An unseen restart that has replaced a seat other than `own`.
std::optional<Restart> replaced_seat(std::span<const Restart> restarts, const View& view, Rank own);

// Whether the ranks that `recovery` declares dead hold most seats.
bool dead_held_majority(const Recovery& recovery, const View& view);
// Whether they could have decided views by themselves: as a majority, or by forcing a join.
bool dead_could_have_decided(const Recovery& recovery, const View& view);

// Whether they could also have taken writes in those views that no survivor has. Without
// `restarts_on_record`, any rank may have been started again anywhere.
bool dead_could_have_written(const Recovery& recovery, const View& view, bool restarts_on_record);

}  // namespace holdfast::core
