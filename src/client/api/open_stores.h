#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "client/config/options.h"

namespace holdfast::core {

class Session;

void note_opened(const std::shared_ptr<Session>& session);
// Those that still exist, guests too.
std::vector<std::shared_ptr<Session>> noted_sessions();
// The same for an exit: it allocates nothing, and never waits for long. One may be visited twice.
void visit_noted_sessions(absl::FunctionRef<void(Session&)> visit);

// The stores that this process has open, and the running jobs that it is attached to. In a forked
// child, also its parent's store in HOLDFAST_DIR.
std::vector<OpenStore> open_stores();

}  // namespace holdfast::core
