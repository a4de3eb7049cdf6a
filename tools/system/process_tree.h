#pragma once

#include <sys/types.h>

namespace holdfast::tools {

// Kills a child of ours that has not been waited for, and all its descendants. It is for one that
// shares our process group.
void kill_tree(pid_t child);

}  // namespace holdfast::tools
