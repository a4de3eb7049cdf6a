#include "command/system/errand.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <thread>

namespace holdfast::tools {
namespace {

Descriptor memory_file() {
  Descriptor file(checked(memfd_create("output", MFD_CLOEXEC), "cannot make a memory file"));
  checked(fcntl(file.get(), F_SETFL, O_APPEND), "cannot make a memory file");
  return file;
}

Launch writing_to(const Descriptor& file, Launch launch) {
  launch.output = file.get();
  return launch;
}

}  // namespace

Errand::Errand(Launch launch)
    : output_(memory_file()), process_(writing_to(output_, std::move(launch))) {}

std::string Errand::output() const {
  return read_file(fmt::format("/proc/self/fd/{}", output_.get()));
}

std::optional<std::string> Errand::await(core::Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!exit_code() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return exit_code() == 0 ? std::optional(output()) : std::nullopt;
}

}  // namespace holdfast::tools
