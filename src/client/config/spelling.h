#pragma once

#include "holdfast/holdfast.h"

namespace holdfast::core {

// Throws std::invalid_argument if a setting that protects data is not given, but a variable of
// nearly its name is. Such a job would run well until it needed its topology or its snapshots.
// `variables` is like `environ`.
void refuse_misspelt_settings(const holdfast_options& options, const char* const* variables);

}  // namespace holdfast::core
