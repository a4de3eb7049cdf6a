#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

// What the process does when the system refuses it memory, as under `ulimit -v`, `ulimit -d` or
// strict overcommit. A step of a rank cannot be undone half way, so the process keeps a reserve of
// addresses, with no pages behind them, and gives up as much of it as lets the step finish.
namespace holdfast::core {

// How much more memory a process can get.
struct SpareMemory {
  uint64_t bytes = UINT64_MAX;  // Beyond the reserve, so 0 while any of that is given up.
  bool critical = false;        // Half the reserve is gone: refuse whatever can be refused.
};

enum class Need : uint8_t {
  kOptional,  // The caller handles a refusal. It may take only the first quarter of the reserve.
  kVital,
};

// While it lives, `new` and the block pools draw on the reserve when they fail on this thread.
// The application's own allocations never do.
class ReserveAccess {
 public:
  // With the reserve gone, an allocation is tried again for as long as `wait` returns true.
  explicit ReserveAccess(Need need, const std::function<bool()>* wait = nullptr);
  ReserveAccess(const ReserveAccess&) = delete;
  ReserveAccess& operator=(const ReserveAccess&) = delete;
  ~ReserveAccess();

  // An allocation on this thread has failed. Returns whether to try it again.
  static bool make_room();

 private:
  Need need_;
  const std::function<bool()>* wait_;
  const ReserveAccess* outer_;
};

// A thread's first exception allocates the runtime's record of it, and aborts if that fails. This
// allocates it now, from the reserve if need be. If it returns false, the thread must not throw.
[[nodiscard]] bool prepare_to_throw() noexcept;

namespace reserve {

inline constexpr size_t kBytes = size_t{32} << 20;

// Takes back up to `bytes` of what is missing. The reserve is empty until the first call.
void refill(uint64_t bytes);
bool is_whole();
bool is_drawn_on();  // Filled, and no longer whole.
bool is_critical();
bool is_exhausted();  // So little is left that a step may have to wait for memory.

}  // namespace reserve
}  // namespace holdfast::core
