#include "api/wakeups.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>
#include <ctime>

#include "api/process_exit.h"

namespace holdfast::core {

void Wakeups::raise() {
  ++count_;
  syscall(SYS_futex, &count_, FUTEX_WAKE_PRIVATE, INT_MAX);
}

void Wakeups::sleep(uint32_t seen, Duration timeout) {
  const auto whole = std::chrono::floor<std::chrono::seconds>(timeout);
  const timespec span{whole.count(), std::chrono::nanoseconds(timeout - whole).count()};
  const InsideLibrary asleep(/*may_hold_locks=*/false);
  syscall(SYS_futex, &count_, FUTEX_WAIT_PRIVATE, seen, &span);
}

}  // namespace holdfast::core
