#pragma once

#include <sys/types.h>

#include <sstream>

namespace holdfast::core {

// The text of a file in /proc. It is empty if the file cannot be read.
std::istringstream proc_file(const char* path);

// Whether a thread of the process runs, or waits for a processor or a page. False for a process
// that is stopped, frozen, asleep or unknown.
bool has_runnable_thread(pid_t process);

}  // namespace holdfast::core
