#pragma once

#include <sys/types.h>

#include <vector>

namespace holdfast::tools {

// Kills a child of ours that has not been waited for, and all its descendants. It is for one that
// leads no process group.
void kill_tree(pid_t child);

std::vector<pid_t> members_of_group(pid_t group);  // None if /proc cannot tell.
bool has_handler(pid_t id, int signal);

}  // namespace holdfast::tools
