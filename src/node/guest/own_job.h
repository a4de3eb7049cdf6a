#pragma once

#include "node/guest/attach.h"

namespace holdfast::core {

// As `attach`, for a user's guest or command. One that knows its store, by GuestConfig::launch or
// `turn`, attaches only to that. Any other is refused while the directory has several jobs; see
// directory/rivals.h.
std::unique_ptr<Endpoint> attach_to_own_job(const GuestConfig& config);

// For a guest with a `turn`, to which another store has answered.
[[noreturn]] void refuse_anothers_store(const std::string& dir);

}  // namespace holdfast::core
