#include "node/runtime/kin.h"

#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <string>

namespace holdfast::core {
namespace {

// The parent is 0 if the process is gone. Its name, which may hold anything, ends at the last
// bracket.
Kin kin_in(const std::filesystem::path& folder) {
  Kin kin{static_cast<pid_t>(std::strtol(folder.filename().c_str(), nullptr, 10))};
  if (kin.id <= 0) return kin;
  std::string text;
  std::getline(std::ifstream(folder / "stat"), text, '\0');
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  char state = 0;
  fields >> state >> kin.parent >> kin.group;
  return kin;
}

// The numbers of another namespace would name other processes.
bool is_own_proc() {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self", error) == std::to_string(getpid());
}

}  // namespace

std::vector<Kin> all_processes() {
  std::vector<Kin> all;
  std::error_code error;
  if (!is_own_proc()) return all;
  for (std::filesystem::directory_iterator entry("/proc", error); !error && entry != end(entry);
       entry.increment(error)) {
    if (const Kin kin = kin_in(entry->path()); kin.parent != 0) all.push_back(kin);
  }
  return all;
}

std::vector<pid_t> ancestors() {
  std::vector<pid_t> all;
  if (!is_own_proc()) return all;
  for (pid_t id = getppid(); id > 0; id = kin_in("/proc/" + std::to_string(id)).parent) {
    all.push_back(id);
  }
  return all;
}

}  // namespace holdfast::core
