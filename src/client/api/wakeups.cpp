#include "client/api/wakeups.h"

#include "client/api/process_exit.h"

namespace holdfast::core {

void Wakeups::sleep(uint32_t seen, Duration timeout) {
  const InsideLibrary asleep(/*may_hold_locks=*/false);
  FutexCount::sleep(seen, timeout);
}

}  // namespace holdfast::core
