#pragma once

#include <unistd.h>

#include <optional>
#include <vector>

#include "base/types.h"

// What the kernel gives a process, and what it has used.
namespace holdfast::harness {

std::vector<int> allowed_cores();  // Those that this thread may run on.
core::Duration processor_time(pid_t process = getpid());
std::optional<core::Duration> processor_time_if_running(pid_t process);
// A clock that stands while the calling thread waits for a processor, by the kernel's count.
core::Duration unstarved_time();
uint64_t private_bytes(pid_t process = getpid());  // Without the files that it maps.

}  // namespace holdfast::harness
