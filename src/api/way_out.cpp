#include "api/way_out.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>
#include <ctime>

#include "api/process_exit.h"
#include "base/memory_reserve.h"

namespace holdfast::core {

// A rank that answers kClosed has been replaced or has stopped, so no list counts on it.
bool WayOut::open_on(const Outcome& outcome) {
  if (outcome.status != Status::kOk && outcome.status != Status::kClosed) return false;
  open_ = 1;
  syscall(SYS_futex, &open_, FUTEX_WAKE_PRIVATE, INT_MAX);
  return true;
}

void WayOut::ask_to_close(Duration timeout) {
  if (open_ != 0) return;
  const ReserveAccess access(Need::kVital);
  endpoint_.start({.op = Op::kClose, .timeout = timeout}, [this, timeout](Outcome&& outcome) {
    if (outcome.status == Status::kUnavailable) refused_close_ = timeout;
    open_on(outcome);
  });
}

void WayOut::ask_to_leave(Leaving how) noexcept {
  Leaving before = wanted_;
  while (before < how && !wanted_.compare_exchange_weak(before, how)) continue;
  send_leave();
}

// A call that could not be made, or was turned away, is made again by the next wait_for.
void WayOut::send_leave() noexcept {
  const Leaving how = wanted_;
  if (open_ != 0 || how == Leaving::kNo || sent_.exchange(how) == how) return;
  const ReserveAccess access(Need::kVital);
  try {
    endpoint_.start({.op = Op::kLeave, .argument = how == Leaving::kAfterError ? kAfterError : 0},
                    [this](Outcome&& outcome) {
                      if (!open_on(outcome)) sent_ = Leaving::kNo;
                    });
  } catch (const std::exception&) {
    sent_ = Leaving::kNo;
  }
}

bool WayOut::wait_for(Duration timeout) noexcept {
  send_leave();
  if (const Duration again = refused_close_.exchange({}); again > Duration{} && !is_leaving()) {
    try {
      ask_to_close(again);
    } catch (const std::exception&) {
      refused_close_ = again;
    }
  }
  const auto whole = std::chrono::floor<std::chrono::seconds>(timeout);
  const timespec span{whole.count(), std::chrono::nanoseconds(timeout - whole).count()};
  const InsideLibrary asleep(/*may_hold_locks=*/false);
  syscall(SYS_futex, &open_, FUTEX_WAIT_PRIVATE, 0, &span);
  return open_ != 0;
}

}  // namespace holdfast::core
