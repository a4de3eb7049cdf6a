#pragma once

#include <cstdint>
#include <map>
#include <string_view>

namespace holdfast::sim {

// Restarts a model of guests again and again, while its earlier lives are paused, cut off, killed
// or left running, and a reader polls. Each life writes other bits. Throws Violation if a step is
// mixed or the last life cannot save.
void try_model_lives(uint64_t seed, std::map<std::string_view, uint64_t>& counts);

}  // namespace holdfast::sim
