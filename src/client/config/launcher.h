#pragma once

#include <functional>
#include <string>

namespace holdfast::core {

// Returns a variable's value, or "" if it is not set.
using Environment = std::function<std::string(const char* name)>;

std::string process_environment(const char* name);

// The variables in which a launcher tells a process its place in the job.
struct Launcher {
  const char* rank;
  const char* size;
  const char* mark = nullptr;  // Must be set too, if the others have names that any script may use.
};

// The launcher that started this process; null if none did.
const Launcher* find_launcher(const Environment& environment);

}  // namespace holdfast::core
