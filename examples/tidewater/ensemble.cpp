#include "ensemble.h"

#include <algorithm>
#include <cmath>

namespace tidewater {

Flood Ensemble::initial_state(int member) {
  const double bytes = std::max(8e6 / std::pow(member % 32 + 1, 1.8), 64e3);
  return Flood(static_cast<std::size_t>(std::ceil(std::sqrt(bytes / Flood::kBytesPerCell))));
}

void Ensemble::advance(int member, int step, Flood& state, const Flood& partner) {
  const double storm = 0.1 + 0.02 * ((member * 7 + step) % 11);
  const double correction = std::clamp(partner.mean_depth() - state.mean_depth(), -0.1, 0.1);
  const double roughness = 0.01 + 0.002 * (member % 5);
  for (int part = 0; part < 4; ++part) state.advance(storm + correction, roughness);
}

}  // namespace tidewater
