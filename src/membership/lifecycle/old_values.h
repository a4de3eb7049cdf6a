#pragma once

#include "membership/view/view.h"

namespace holdfast::core {

// Whether the ranks that `recovery` declares dead could have decided views by themselves.
bool dead_held_majority(const Recovery& recovery, const View& view);

// Whether they could also have taken writes in those views that no survivor has. Without
// `restarts_on_record`, any rank may have been started again anywhere.
bool dead_could_have_written(const Recovery& recovery, const View& view, bool restarts_on_record);

}  // namespace holdfast::core
