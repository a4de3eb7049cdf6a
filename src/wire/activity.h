#pragma once

#include "base/types.h"

namespace holdfast::core {

// What has passed a machine's link in one direction.
struct Carried {
  uint64_t bytes = 0;
  uint64_t packets = 0;
  HOLDFAST_FIELDS(bytes, packets)
};

// The kernel's running totals of the work that a rank and its machine's link have done. Only the
// difference between two readings has a meaning. A total that cannot be read stays zero.
struct Activity {
  uint64_t clock_us = 0;
  Carried in;  // For all of the machine's processes.
  Carried out;
  uint32_t mtu = 0;
  uint64_t ran_us = 0;     // The rank's thread, on a processor.
  uint64_t queued_us = 0;  // The same thread, waiting for one.
  uint32_t sent = 0;       // Packets on the small lane to the rank that asked.
  uint32_t resent = 0;
  HOLDFAST_FIELDS(clock_us, in, out, mtu, ran_us, queued_us, sent, resent)
};

// Running totals, in the kernel's ticks, for the processors that the job may use on one machine.
// Time that a virtual machine loses to its host is in none of them.
struct ProcessorUse {
  uint64_t scope = 0;  // Readings can be compared only if this is equal: it names what was counted.
  uint64_t all = 0;
  uint64_t programs = 0;  // In user mode. What the kernel does may be for the job.
  uint64_t job = 0;       // The part of that in the processes of its ranks.
  HOLDFAST_FIELDS(scope, all, programs, job)
};

}  // namespace holdfast::core
