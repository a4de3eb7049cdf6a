#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "node/runtime/kin.h"

namespace holdfast::tools {

inline constexpr const char* kFamilyVariable = "HOLDFAST_LAUNCH_FAMILY";

// Kills a child of ours that has not been waited for, and all its descendants. It is for one that
// leads no process group. A descendant whose parent has ended is known by having `family` in
// kFamilyVariable.
void kill_tree(pid_t child, const std::string& family);

using core::all_processes;
using core::ancestors;
using core::Kin;

// As the process was started with it. Empty if it had none, or /proc does not tell.
std::string variable_of(pid_t id, std::string_view name);
bool has_handler(pid_t id, int signal);
bool ignores(pid_t id, int signal);
bool masks(pid_t thread, int signal);
bool thread_has_ended(pid_t thread);
pid_t process_of(pid_t thread);  // 0 if it is gone.
bool is_child(pid_t id);         // Of this process. False for any thread but its first.
std::optional<std::set<uint32_t>> socket_inodes_of(pid_t id);   // Nothing if they are hidden.
bool has_thread(pid_t id, std::string_view name_prefix);        // Other than its first.
inline constexpr std::string_view kThreadOfRank = "holdfast:";  // See core::name_of_rank_thread.

}  // namespace holdfast::tools
