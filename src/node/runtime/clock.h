#pragma once

#include <sys/timerfd.h>

#include <algorithm>
#include <ctime>

#include "base/types.h"
#include "node/runtime/descriptor.h"

namespace holdfast::core {

using namespace std::chrono_literals;

// This clock runs on while the machine is suspended.
inline constexpr clockid_t kClock = CLOCK_BOOTTIME;

inline Time read_clock() {
  timespec now{};
  clock_gettime(kClock, &now);
  return Time(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec / 1000));
}

// `start` plus a user's timeout, which may be negative or large enough to overflow.
inline Time after(Time start, Duration timeout) {
  return start + std::clamp<Duration>(timeout, 0s, std::chrono::years(100));
}

// Makes a timerfd expire at `when`, or at once if that is past.
inline void set_alarm(const Descriptor& alarm, Time when) {
  const int64_t microseconds = std::max<int64_t>(when.time_since_epoch().count(), 1);
  const itimerspec setting{.it_value = {microseconds / 1'000'000, microseconds % 1'000'000 * 1000}};
  timerfd_settime(alarm.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

inline void cancel_alarm(const Descriptor& alarm) {
  const itimerspec none{};
  timerfd_settime(alarm.get(), 0, &none, nullptr);
}

}  // namespace holdfast::core
