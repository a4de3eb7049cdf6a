#pragma once

#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <string>

#include "base/checksum.h"
#include "snapshot/file.h"
#include "wire/frame.h"

// What all files of a snapshot begin with, and those that go on in frames.
namespace holdfast::core {

inline constexpr size_t kPreambleBytes = 12;

std::string preamble_of(uint32_t format);
// Returns the file's format. Throws unless that is from `least` to `most`.
uint32_t read_preamble(File& file, uint32_t least, uint32_t most);

[[noreturn]] void refuse_as_damaged(const std::filesystem::path& path, std::string_view fault);

struct FileSum {
  uint64_t bytes = 0;
  uint64_t hash = 0;
};

// Reads the rest of a file whose preamble has been read, and whose frames are all T.
template <class T>
FileSum read_frames(File& file, uint32_t format, absl::FunctionRef<void(T&&)> visit) {
  RunningHash hash;
  hash.add(preamble_of(format));
  uint64_t bytes = kPreambleBytes;
  FrameReader<T> reader;
  std::string scratch(kCacheStepBytes, '\0');
  while (true) {
    const std::span<char> buffer = reader.next_buffer(scratch);
    const size_t count = file.read(buffer);
    if (count == 0) break;
    hash.add({buffer.data(), count});
    bytes += count;
    if (!reader.received(buffer.first(count), visit)) {
      refuse_as_damaged(file.path(),
                        fmt::format("a check failed within its first {} bytes", bytes));
    }
  }
  if (reader.mid_frame()) refuse_as_damaged(file.path(), "it ends in the middle of a record");
  return {bytes, hash.result()};
}

}  // namespace holdfast::core
