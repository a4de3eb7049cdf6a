#pragma once

#include "storage/table.h"
#include "wire/usage.h"

namespace holdfast::core {

// Sums some of the rows from `from` on that start with `prefix`, by their keys up to the next '/'.
// Keys without one count under `prefix` itself.
UsagePage usage_of(const Table& table, std::string_view prefix, Cursor from);

}  // namespace holdfast::core
