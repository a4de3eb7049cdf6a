#pragma once

#include <memory>
#include <span>

#include "api/session.h"

// Blocking calls.
namespace holdfast::core {

// Throws Failure.
holdfast_result run_one(const std::shared_ptr<Session>& session, const holdfast_call& call);

// Gives every call a result, whatever happens. A batch of any size ends within the 2 s deadline,
// or the timeout of a wait in it: it is fed through a window, and what is left is refused.
void run_batch(const std::shared_ptr<Session>& session, std::span<const holdfast_call> calls,
               std::span<holdfast_result> results) noexcept;

}  // namespace holdfast::core
