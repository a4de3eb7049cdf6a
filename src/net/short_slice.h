#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace holdfast::core {

// Asks Linux to run this thread in short slices. That gives it no larger share of a processor, but
// when it wakes it goes ahead of a thread that computes. Kernels before 6.12 ignore the request.
inline void ask_for_short_slices() {
  // The kernel's sched_attr, which older C libraries lack.
  struct Attributes {
    uint32_t size;
    uint32_t policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t slice_nanoseconds;
    uint64_t deadline;
    uint64_t period;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  attributes.slice_nanoseconds = 300'000;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace holdfast::core
