#include "command/system/process_tree.h"

#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>
#include <string>

namespace holdfast::tools {
namespace {

// Stops the children of `tree`, and adds them to it. Returns whether any was new.
bool stop_children_of(std::set<pid_t>& tree, const auto& is_orphan) {
  const size_t known = tree.size();
  for (const Kin& kin : all_processes()) {
    if (!tree.contains(kin.parent) && !is_orphan(kin)) continue;
    if (tree.insert(kin.id).second) kill(kin.id, SIGSTOP);
  }
  return tree.size() > known;
}

// The word that follows `label`. Empty if the process is gone.
std::string status_of(pid_t id, std::string_view label) {
  std::ifstream status("/proc/" + std::to_string(id) + "/status");
  std::string value;
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(label)) std::istringstream(line.substr(label.size())) >> value;
  }
  return value;
}

bool mask_has(pid_t id, std::string_view label, int signal) {
  return ((std::strtoull(status_of(id, label).c_str(), nullptr, 16) >> (signal - 1)) & 1) != 0;
}

}  // namespace

// All are stopped first: one that runs could fork, and one that has died has no children to find.
void kill_tree(pid_t child, const std::string& family) {
  const pid_t group = getpgid(child);
  const auto is_orphan = [&](const Kin& kin) {
    // A job that the child has submitted has its variables too, but not its process group.
    return kin.group == group && variable_of(kin.id, kFamilyVariable) == family;
  };
  std::set tree{child};
  kill(child, SIGSTOP);
  while (stop_children_of(tree, is_orphan)) continue;
  for (const pid_t id : tree) kill(id, SIGKILL);
}

std::string variable_of(pid_t id, std::string_view name) {
  const std::string start = std::string(name) + '=';
  std::ifstream variables("/proc/" + std::to_string(id) + "/environ");
  for (std::string entry; std::getline(variables, entry, '\0');) {
    if (entry.starts_with(start)) return entry.substr(start.size());
  }
  return {};
}

std::optional<std::set<uint32_t>> socket_inodes_of(pid_t id) {
  std::set<uint32_t> inodes;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/" + std::to_string(id) + "/fd", error);
       !error && entry != end(entry); entry.increment(error)) {
    struct stat file {};
    if (stat(entry->path().c_str(), &file) != 0 && errno == EACCES) return std::nullopt;
    if (S_ISSOCK(file.st_mode)) inodes.insert(static_cast<uint32_t>(file.st_ino));
  }
  return error ? std::nullopt : std::optional(inodes);
}

bool has_thread(pid_t id, std::string_view name_prefix) {
  std::error_code error;
  const std::string first = std::to_string(id);
  for (std::filesystem::directory_iterator entry("/proc/" + first + "/task", error);
       !error && entry != end(entry); entry.increment(error)) {
    std::string name;
    std::getline(std::ifstream(entry->path() / "comm"), name);
    if (entry->path().filename() != first && name.starts_with(name_prefix)) return true;
  }
  return false;
}

bool has_handler(pid_t id, int signal) { return mask_has(id, "SigCgt:", signal); }

bool ignores(pid_t id, int signal) { return mask_has(id, "SigIgn:", signal); }

bool masks(pid_t thread, int signal) { return mask_has(thread, "SigBlk:", signal); }

bool thread_has_ended(pid_t thread) {
  const std::string state = status_of(thread, "State:");
  return state.empty() || state == "Z" || state == "X";
}

pid_t process_of(pid_t thread) {
  return static_cast<pid_t>(std::strtol(status_of(thread, "Tgid:").c_str(), nullptr, 10));
}

bool is_child(pid_t id) {
  return status_of(id, "PPid:") == std::to_string(getpid()) &&
         status_of(id, "Tgid:") == std::to_string(id);
}

}  // namespace holdfast::tools
