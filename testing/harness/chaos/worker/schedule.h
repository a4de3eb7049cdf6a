#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <vector>

#include "testing/harness/history/history.h"
#include "testing/harness/load/workload.h"

namespace holdfast::harness {

// The things that one thread of a worker does over and over.
class Schedule {
 public:
  using Act = std::function<void(Time due)>;
  enum class Kind : uint8_t { kSmallCall, kOther };
  enum class Fate : uint8_t { kDone, kExcused, kUnserved };
  static constexpr double kLowestRate = 1e-9;

  explicit Schedule(Time start) : start_(start) {}

  void every(Kind kind, Duration gap, Duration offset, Act act) {
    streams_.push_back({kind, [gap] { return gap; }, std::move(act), start_ + offset});
  }

  void at_random(Kind kind, Random& random, double rate, Act act) {
    if (rate < kLowestRate) return;
    const auto gap = [&random, rate] { return Duration(std::llround(1e6 * random.gap(rate))); };
    streams_.push_back({kind, gap, std::move(act), start_ + gap()});
  }

  [[nodiscard]] Time next_due() const {
    return std::ranges::min_element(streams_, {}, &Stream::due)->due;
  }

  // A fault's victim does not make up for what it missed. A healthy rank that is far behind drops
  // only small calls, and those count against the run.
  Fate take_next(Time now, absl::FunctionRef<bool(Time since)> has_been_healthy) {
    Stream& next = *std::ranges::min_element(streams_, {}, &Stream::due);
    const Time due = next.due;
    next.due += next.gap();
    if (now >= due + kMostLateness) {
      if (!has_been_healthy(due)) return Fate::kExcused;
      if (next.kind == Kind::kSmallCall) return Fate::kUnserved;
    }
    next.act(due);
    return Fate::kDone;
  }

 private:
  static constexpr Duration kMostLateness = std::chrono::seconds(1);

  struct Stream {
    Kind kind;
    std::function<Duration()> gap;
    Act act;
    Time due;
  };

  Time start_;
  std::vector<Stream> streams_;
};

}  // namespace holdfast::harness
