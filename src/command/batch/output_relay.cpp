#include "command/batch/output_relay.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "command/system/files.h"
#include "node/runtime/signals_blocked.h"

namespace holdfast::tools {

void OutputRelay::follow(std::filesystem::path path) {
  std::error_code missing;
  const uint64_t size = file_size(path, missing);
  sources_.push_back({std::move(path), missing ? 0 : size});
}

// The file is opened each time, as NFS shows the latest writes only then.
void OutputRelay::copy(Source& source, bool is_last) {
  constexpr size_t kPieceBytes = size_t{1} << 20;  // A longer line is copied in pieces.
  constexpr int kMostPiecesAtOnce = 16;
  static std::string piece(kPieceBytes, '\0');
  const Descriptor file(open(source.path.c_str(), O_RDONLY | O_CLOEXEC));
  // A shell's `> /dev/stderr` empties the file.
  const off_t size = lseek(file.get(), 0, SEEK_END);
  if (size >= 0 && static_cast<uint64_t>(size) < source.copied) source.copied = 0;
  for (int pieces = 0; is_last || pieces < kMostPiecesAtOnce; ++pieces) {
    const ssize_t count =
        pread(file.get(), piece.data(), piece.size(), static_cast<off_t>(source.copied));
    if (count <= 0) break;
    std::string_view text(piece.data(), count);
    const size_t end = text.rfind('\n') + 1;
    if (end == 0 && !is_last && text.size() < piece.size()) break;
    if (end > 0) text = text.substr(0, end);
    source.copied += text.size();
    // A full disk here must not end the job.
    static_cast<void>(std::fwrite(text.data(), 1, text.size(), stdout));
    if (end == 0 && text.size() < piece.size()) static_cast<void>(std::fputc('\n', stdout));
  }
  static_cast<void>(std::fflush(stdout));
}

void OutputRelay::start() {
  static constexpr std::chrono::milliseconds kTick{100};
  static constexpr size_t kFilesPerTick = 100;
  const core::SignalsBlocked blocked;
  thread_ = std::jthread([this](const std::stop_token& stop) {
    for (size_t next = 0; !stop.stop_requested(); std::this_thread::sleep_for(kTick)) {
      for (size_t count = 0; count < std::min(kFilesPerTick, sources_.size()); ++count) {
        copy(sources_[next++ % sources_.size()], /*is_last=*/false);
      }
    }
  });
}

void OutputRelay::finish() {
  thread_ = {};
  for (Source& source : sources_) copy(source, /*is_last=*/true);
}

}  // namespace holdfast::tools
