#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <cmath>
#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>

namespace holdfast::bench {

using Clock = std::chrono::steady_clock;
using Nanoseconds = std::chrono::nanoseconds;

inline Nanoseconds length_of(double seconds) { return Nanoseconds(std::llround(seconds * 1e9)); }

struct Answer {
  enum class Kind : uint8_t { kDone, kMissing, kError };

  uint32_t slot = 0;
  Kind kind = Kind::kDone;
  std::string_view bytes;  // A get's value or an error's text. Valid only inside the callback.
};

// A store under load, as one client thread sees it. Holdfast and its peer differ only in this
// class, so they get the same workload and the same checks.
class Target {
 public:
  using OnAnswer = absl::FunctionRef<void(const Answer&)>;

  virtual ~Target() = default;

  // These queue a call. Its key and value stay valid until it is answered.
  virtual void get(uint32_t slot, std::string_view key) = 0;
  virtual void put(uint32_t slot, std::string_view key, std::string_view value) = 0;
  // A get that may be held until the key exists. A store that cannot do that is polled.
  virtual void wait(uint32_t slot, std::string_view key) { get(slot, key); }
  // Sends what is queued, and waits up to `timeout` for answers. It may return early with none.
  virtual void collect(Nanoseconds timeout, OnAnswer on_answer) = 0;
};

using TargetFactory = std::function<std::unique_ptr<Target>()>;

}  // namespace holdfast::bench
