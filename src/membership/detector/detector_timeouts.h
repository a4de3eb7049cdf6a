#pragma once

#include "flow/timing.h"
#include "membership/context.h"
#include "membership/detector/false_alarms.h"

namespace holdfast::core {

// Lengthens the detector's timeouts while silence is more likely to mean overload than failure:
// when this rank's own timers have lately run late, answers have been slow, very many nodes have
// just been suspended, or suspensions around the job keep proving needless.
class DetectorTimeouts {
 public:
  explicit DetectorTimeouts(const Context& context) : context_(context) {}

  // Whether a timer ran so `late` that what this rank has not heard proves nothing.
  [[nodiscard]] bool was_absent(Duration late) const { return late > stretch(kOverdue); }

  void on_view(const ViewNews& news) {
    false_alarms_.on_view(news);
    if (!news.down.empty() && context_.view->mass_suspicion())
      wary_until_ = context_.now + kWaryFor;
  }

  [[nodiscard]] Duration stretch(Duration timeout) const {
    const Duration wariness = context_.now < wary_until_ ? 2 * timeout : Duration::zero();
    const auto repeats = static_cast<int64_t>(std::max<size_t>(false_alarms_.recent(), 1) - 1);
    return timeout + std::max({strain(), context_.slack(), wariness,
                               std::min(repeats * kPerFalseAlarm, kMostLearned)});
  }

 private:
  static constexpr Duration kOrdinaryLateness = milliseconds(15);
  static constexpr Duration kMostLateness = milliseconds(400);
  static constexpr Duration kPerFalseAlarm = milliseconds(100);
  static constexpr Duration kMostLearned = milliseconds(450);
  static constexpr Duration kWaryFor = seconds(5);

  [[nodiscard]] Duration strain() const {
    return std::clamp(context_.lateness.at(context_.now) - kOrdinaryLateness, {}, kMostLateness);
  }

  const Context& context_;
  FalseAlarms false_alarms_{context_};
  Time wary_until_ = Time::min();
};

}  // namespace holdfast::core
