#pragma once

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace holdfast::core {

// Asks for short time slices for this thread. From Linux 6.12 on, it then gets in sooner beside a
// thread that computes, for the same share of the core. Older kernels ignore the request.
inline void prefer_short_slices() {
  // The kernel's sched_attr, which the C library does not declare.
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime_nanoseconds, deadline, period;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  if (attributes.policy != SCHED_OTHER) return;
  attributes.runtime_nanoseconds = 500'000;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace holdfast::core
