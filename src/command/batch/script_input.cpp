#include "command/batch/script_input.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <array>

#include "command/system/files.h"
#include "command/system/say.h"

namespace holdfast::tools {
namespace {

namespace fs = std::filesystem;

constexpr const char* kInput = "/proc/self/fd/0";
constexpr const char* kFailure = "cannot copy standard input";
constexpr uintmax_t kLargestCopiedFile = 16 << 20;

std::string peek_at_pipe() {
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
  checked(poll(&input, 1, 0), kFailure);
  if ((input.revents & POLLHUP) == 0) {
    say("holdfast: the ranks get no standard input from a pipe that is still being written; "
        "redirect it from a file\n");
    return {};
  }
  if ((input.revents & POLLIN) == 0) return {};
  std::array<int, 2> ends{};
  checked(pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), kFailure);
  const Descriptor reader(ends[0]);
  const Descriptor writer(ends[1]);
  const auto capacity = checked(fcntl(STDIN_FILENO, F_GETPIPE_SZ), kFailure);
  checked(fcntl(writer.get(), F_SETPIPE_SZ, static_cast<int>(capacity)), kFailure);
  std::string content(
      checked(tee(STDIN_FILENO, writer.get(), capacity, SPLICE_F_NONBLOCK), kFailure), '\0');
  content.resize(checked(read(reader.get(), content.data(), content.size()), kFailure));
  return content;
}

ScriptInput peek_at_file() {
  const auto offset = static_cast<uint64_t>(checked(lseek(STDIN_FILENO, 0, SEEK_CUR), kFailure));
  // A small file is copied, as other nodes may have none of that name, or another.
  std::error_code ignored;
  if (const fs::path path = fs::read_symlink(kInput, ignored);
      is_regular_file(path, ignored) && file_size(path, ignored) > offset + kLargestCopiedFile) {
    return {.path = path, .offset = offset};
  }
  ScriptInput input;
  for (std::array<char, 1 << 16> piece{};;) {
    const auto from = static_cast<off_t>(offset + input.content.size());
    const auto count = checked(pread(STDIN_FILENO, piece.data(), piece.size(), from), kFailure);
    if (count == 0) return input;
    input.content.append(piece.data(), count);
  }
}

}  // namespace

ScriptInput peek_at_input() {
  std::error_code ignored;
  if (fs::is_regular_file(kInput, ignored)) return peek_at_file();
  if (fs::is_fifo(kInput, ignored)) return {.content = peek_at_pipe()};
  return {};
}

}  // namespace holdfast::tools
