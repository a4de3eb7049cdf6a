#include "node/runtime/process_state.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <filesystem>

#include "node/runtime/descriptor.h"

namespace holdfast::core {

std::istringstream proc_file(const char* path) {
  const Descriptor file([&] { return open(path, O_RDONLY | O_CLOEXEC); });
  std::string text;
  std::array<char, 4096> page;
  for (ssize_t bytes = 0; (bytes = ::read(file.get(), page.data(), page.size())) > 0;) {
    text.append(page.data(), static_cast<size_t>(bytes));
  }
  return std::istringstream(text);
}

// A thread that waits for a page is in state D. So are all threads of a frozen cgroup.
bool has_runnable_thread(pid_t process) {
  bool some_wait = false;
  bool some_sleep = false;
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", process), error);
       !error && thread != end(thread); thread.increment(error)) {
    const std::string stat = proc_file((thread->path() / "stat").c_str()).str();
    const size_t name_end = stat.rfind(") ");
    const char state = name_end != std::string::npos ? stat[name_end + 2] : '?';
    if (state == 'R') return true;
    if (state == 'T' || state == 't') return false;
    some_wait |= state == 'D';
    some_sleep |= state == 'S';
  }
  return some_wait && some_sleep;
}

}  // namespace holdfast::core
