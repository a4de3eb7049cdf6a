#pragma once

namespace holdfast::core {

// POSIX has the end of a process's last thread call exit(0), but the library's threads never end.
// This makes that call in their place. It watches only once the calling thread has ended.
void exit_after_programs_last_thread();

}  // namespace holdfast::core
