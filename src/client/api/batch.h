#pragma once

#include <memory>
#include <span>

#include "client/api/scope.h"
#include "client/api/session.h"
#include "holdfast/binding.h"

// Blocking calls.
namespace holdfast::core {

// Throws Failure.
holdfast_result run_one(const std::shared_ptr<Session>& session, const Scope& scope,
                        const holdfast_call& call);

// Gives every call a result, whatever happens, within 2 s, retry_for or a wait's timeout.
void run_batch(const std::shared_ptr<Session>& session, const Scope& scope,
               std::span<const holdfast_call> calls, holdfast_conversion conversion,
               std::span<holdfast_result> results);

}  // namespace holdfast::core
