#pragma once

#include <atomic>
#include <chrono>
#include <thread>

namespace holdfast::bench {

// A network device named "delay", in the calling thread's namespace. Each packet that is routed to
// it comes back from it after a fixed time. It stands in for netem, which not every kernel has.
class DelayLine {
 public:
  explicit DelayLine(std::chrono::microseconds delay);  // Throws std::system_error.
  DelayLine(const DelayLine&) = delete;
  DelayLine& operator=(const DelayLine&) = delete;
  ~DelayLine();

 private:
  void run(std::chrono::microseconds delay);

  int device_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace holdfast::bench
