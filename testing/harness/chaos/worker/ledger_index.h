#pragma once

#include <filesystem>
#include <vector>

#include "testing/harness/chaos/plan.h"

namespace holdfast::harness {

// Which ledger entries fall in which range. Calls on one range share packets, so workers store and
// audit the ledger range by range. Hashing 40 million keys takes seconds, so the launcher does it
// once for its machine.
void write_ledger_index(const Plan& plan, const std::filesystem::path& file);
std::vector<uint32_t> read_ledger_index(const std::filesystem::path& file, core::RangeId range);

}  // namespace holdfast::harness
