#pragma once

#include <set>

#include "protocol/membership/view/view.h"

// What ranks that are now gone may have done without the survivors' knowledge.
namespace holdfast::core {

// Whether `old` is one seat of two. A majority would take both, so the other replaces it alone.
// That takes the word of the old process's kernel (Join::exited): a firewall refuses connections as
// a dead process's host does, so on a refusal each seat could replace the other.
bool needs_force(Member old, const View& view);

// Whether `restart` is on record for this era, but is not in `view`.
bool is_unseen(const Restart& restart, const View& view);

// Whether the ranks that `recovery` declares dead hold most seats, and so could have decided views.
bool dead_could_have_decided(const Recovery& recovery, const View& view);

// The note that `change`, a recovery that follows `view`, needs on record first, if any. It lowers
// the floor for all the dead and the leavers. But a leaver, or a rank that has only refused
// connections, may outlive the others, and trust the floor that it last saw.
std::optional<Lowering> lowering_by(const Change& change, const View& view,
                                    absl::FunctionRef<bool(Member)> has_exited);

// The leavers that `recovery` does not declare dead, and whose departure `view` has yet to confirm.
std::vector<Member> surviving_leavers(const Recovery& recovery, const View& view);

// Whether the dead could also have taken writes in views that no survivor has. If notes are
// missing, any rank may have been started again anywhere. The `willing` are known not to have asked
// to go while the floor needs them.
bool dead_could_have_written(const Recovery& recovery, const View& view,
                             const std::set<Member>& willing = {});

}  // namespace holdfast::core
