#pragma once

#include <map>
#include <string>

#include "wire/activity.h"

namespace holdfast::core {

// Reads a rank's Activity from /proc. It keeps no descriptor, and costs nothing until it is read.
class ActivityGauge {
 public:
  // `address` picks the network interface.
  Activity read(const Address& address);

 private:
  struct ThreadTimes {
    Time at;
    uint64_t ran_ns = 0;
    uint64_t queued_ns = 0;
  };

  void read_thread(Time now);
  void find_interface(const Address& address);
  void read_link();

  std::map<int64_t, ThreadTimes> threads_;
  std::string interface_;
  Time read_at_ = Time::min();
  Activity last_;
};

}  // namespace holdfast::core
