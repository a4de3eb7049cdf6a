#pragma once

#include <cstdint>

namespace holdfast::core {

// How many rows this process's tables have found, stored, erased or walked over. The simulator
// measures a turn of a rank's loop by it. It may miss some if several threads use tables at once.
uint64_t rows_touched();

}  // namespace holdfast::core
