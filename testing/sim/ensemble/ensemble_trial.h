#pragma once

#include <cstdint>
#include <map>
#include <string_view>

namespace holdfast::sim {

// Runs an ensemble on a small job whose ranks pause, are cut off, die and restart: arrays,
// checkpoints, barriers and ledgers, each checked from outside. Throws Violation. Adds what
// happened to `counts`.
void try_ensemble(uint64_t seed, std::map<std::string_view, uint64_t>& counts);

}  // namespace holdfast::sim
