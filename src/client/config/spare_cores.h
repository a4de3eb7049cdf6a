#pragma once

#include "client/config/launcher.h"
#include "node/runtime/cores.h"

namespace holdfast::core {

inline constexpr const char* kCoresVariable = "HOLDFAST_CORES";

// The cores for the library's threads: a list such as "62-63,126-127", or "last:4" for the highest
// of those that are `allowed`. None if it is not set, as only the user knows which the program
// leaves free. Set it for ranks in lockstep: see journal/spare-cores.md for what that gains.
// Throws std::invalid_argument.
Cores spare_cores(const Environment& environment, Cores (*allowed)() = Cores::allowed);

// For a host other than the one that they are meant for. Throws likewise.
void check_form_of_spare_cores(const Environment& environment);

}  // namespace holdfast::core
