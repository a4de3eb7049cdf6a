#pragma once

#include "testing/harness/chaos/plan.h"

// The job that Holdfast is built for, at any size: see `holdfast chaos --tidewater`.
namespace holdfast::harness {

// Sets the data, the rates and the length to suit the plan's shape.
void set_tidewater_load(Plan& plan);

// Adds the bursts and faults, spread over the plan's length. The silent chassis is cut off if
// packets can be dropped, and else paused. A fault from outside takes its place.
void add_tidewater_script(Plan& plan, bool can_drop_packets);

}  // namespace holdfast::harness
