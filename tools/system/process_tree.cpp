#include "tools/system/process_tree.h"

#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>
#include <string>

namespace holdfast::tools {
namespace {

// 0 if the process is gone. Its name, which may hold anything, ends at the last bracket.
pid_t parent_in(const std::filesystem::path& folder) {
  std::string text;
  std::getline(std::ifstream(folder / "stat"), text, '\0');
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  char state = 0;
  pid_t parent = 0;
  fields >> state >> parent;
  return parent;
}

// Stops the children of `tree`, and adds them to it. Returns whether any was new.
bool stop_children_of(std::set<pid_t>& tree) {
  const size_t known = tree.size();
  std::error_code error;
  // The numbers of another namespace would name other processes.
  if (std::filesystem::read_symlink("/proc/self", error) != std::to_string(getpid())) return false;
  for (std::filesystem::directory_iterator entry("/proc", error); !error && entry != end(entry);
       entry.increment(error)) {
    const auto id = static_cast<pid_t>(std::strtol(entry->path().filename().c_str(), nullptr, 10));
    if (id > 0 && tree.contains(parent_in(entry->path())) && tree.insert(id).second) {
      kill(id, SIGSTOP);
    }
  }
  return tree.size() > known;
}

}  // namespace

// All are stopped first: one that runs could fork, and one that has died has no children to find.
void kill_tree(pid_t child) {
  std::set tree{child};
  kill(child, SIGSTOP);
  while (stop_children_of(tree)) continue;
  for (const pid_t id : tree) kill(id, SIGKILL);
}

}  // namespace holdfast::tools
