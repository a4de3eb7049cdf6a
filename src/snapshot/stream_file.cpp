#include "snapshot/stream_file.h"

#include <algorithm>
#include <memory>

#include "snapshot/format.h"
#include "snapshot/frames.h"

namespace holdfast::core {
namespace {

constexpr size_t kStreamBufferBytes = size_t{1} << 20;
constexpr size_t kDirectAlignment = 4096;

}  // namespace

StreamFile::StreamFile(const std::filesystem::path& path)
    : file_(path, File::Mode::kCreate),
      memory_(Value::uninitialized(kStreamBufferBytes + kDirectAlignment, 0)) {
  void* start = memory_.writable().data();
  size_t room = memory_.size();
  std::align(kDirectAlignment, kStreamBufferBytes, start, room);
  buffer_ = {static_cast<char*>(start), kStreamBufferBytes};
  // A hasty save leaves the writing to the kernel, which outlives it.
  if (!is_hasty(path.parent_path())) file_.bypass_cache(true);
  add(preamble_of(kSnapshotFormat));
}

void StreamFile::add(std::string_view bytes) {
  add(bytes, [](std::string_view) {});
}

uint32_t StreamFile::add_summing(std::string_view bytes) {
  RunningHash hash;
  add(bytes, [&](std::string_view copy) { hash.add(copy); });
  return static_cast<uint32_t>(hash.result());
}

void StreamFile::add(std::string_view bytes, absl::FunctionRef<void(std::string_view)> on_copied) {
  while (!bytes.empty()) {
    const std::span<char> room = buffer_.subspan(bytes_ % buffer_.size());
    const size_t count = bytes.copy(room.data(), std::min(room.size(), kCacheStepBytes));
    on_copied({room.data(), count});
    bytes.remove_prefix(count);
    bytes_ += count;
    if (count < room.size()) continue;
    file_.write({buffer_.data(), buffer_.size()});
    file_.sync_if_due();
  }
}

void StreamFile::finish() {
  file_.bypass_cache(false);
  file_.write({buffer_.data(), bytes_ % buffer_.size()});
  file_.sync_and_close();
}

}  // namespace holdfast::core
