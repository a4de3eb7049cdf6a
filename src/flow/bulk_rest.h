#pragma once

#include "flow/timing.h"

namespace holdfast::core {

// How long this rank's small calls have lately waited, for links or for processors. They go to
// ranks all over the job, so every rank measures about the same.
class SmallCallDelay {
 public:
  // The delay may have other causes, so bulk work always keeps a part of the time.
  static constexpr double kMostRestFactor = 12;

  void note(Duration delay, Time now);
  [[nodiscard]] Duration at(Time now) const;
  // Bulk work should rest for this multiple of the time that it runs. It is 0 while calls are
  // quick.
  [[nodiscard]] double rest_factor(Time now) const;

 private:
  Duration usual_{};
  Time noted_at_;
};

// Makes a stream of blocks yield to small calls, by resting between one block and the next.
//
// Slowing the pieces instead would make every block late at once. This way few blocks of the job
// are under way at a time, each is quick, and a lone one never waits. The rest follows the present
// delay, so it ends as soon as small calls are quick again. See journal/busy-processors.md.
class BulkRest {
 public:
  explicit BulkRest(Duration longest) : longest_(longest) {}

  // A block that took so long has ended. `lot` is any random number, which keeps the ranks apart.
  void begin(Duration worked, Time now, uint32_t lot);
  // When to ask again, or a time that is not later than `now` if the next block may begin.
  [[nodiscard]] Time ready_at(double rest_factor, Time now) const;

 private:
  Duration longest_;
  Time began_;
  Duration worked_{};
  double spread_ = 0;
};

}  // namespace holdfast::core
