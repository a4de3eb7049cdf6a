#include "node/bootstrap/look_schedule.h"

#include <fmt/format.h>

#include <cmath>
#include <numbers>

#include "base/checksum.h"

namespace holdfast::core {
namespace {

// A look takes at most four opens, so all ranks make under 5,000 a second.
constexpr Duration kPeriodPerRank = std::chrono::microseconds(880);

}  // namespace

// Any run of multiples of the golden ratio has its fractions evenly spread.
LookSchedule::LookSchedule(const std::string& directory, uint32_t rank, uint32_t size)
    : name_(fmt::format("holdfast-registered/{:x}", hash_of(directory))),
      period_(size * kPeriodPerRank),
      turn_(
          std::chrono::duration_cast<Duration>(period_ * std::fmod(rank * std::numbers::phi, 1))) {}

Duration LookSchedule::time_to_turn(Time now) const {
  return period_ - (now - Time() + period_ - turn_) % period_;
}

}  // namespace holdfast::core
