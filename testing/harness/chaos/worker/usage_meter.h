#pragma once

#include <map>

#include "testing/harness/chaos/costs.h"
#include "testing/harness/history/history.h"

namespace holdfast::harness {

// Asks the kernel what this process has used.
class UsageMeter {
 public:
  // Since the last reading. The store's count of messages so far is given.
  Usage read(uint64_t messages);
  [[nodiscard]] size_t sockets() const { return sent_.size(); }

 private:
  uint64_t read_sockets();

  Time read_at_;
  Duration processor_{};
  uint64_t messages_ = 0;
  std::map<ino_t, uint64_t> sent_;  // By each socket that was open at the last reading.
};

}  // namespace holdfast::harness
