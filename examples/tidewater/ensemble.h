#pragma once

#include <vector>

#include "flood.h"

namespace tidewater {

// Forecasts of one flood, with different storms, river beds and grids. They move in step, and at
// each step a member corrects its river towards the state of its partner.
struct Ensemble {
  int members = 16;
  int steps = 20;

  [[nodiscard]] int partner_of(int member) const { return (member + 1) % members; }
  // A few members are fine and most are coarse: their blocks run from 8 MB down to 64 KB.
  static Flood initial_state(int member);
  // Takes `state` through one step. `partner` is the partner's state before that step.
  static void advance(int member, int step, Flood& state, const Flood& partner);
};

}  // namespace tidewater
