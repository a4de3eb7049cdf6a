#pragma once

#include "protocol/storage/table.h"
#include "wire/scan.h"
#include "wire/usage.h"

namespace holdfast::core {

// Sums the next page of the rows that start with `prefix`, by their keys up to the next '/'.
// Keys without one count under `prefix` itself.
UsagePage usage_of(const Table& table, std::string_view prefix, ScanPlace place);

}  // namespace holdfast::core
