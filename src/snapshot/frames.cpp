#include "snapshot/frames.h"

#include <array>
#include <bit>

#include "snapshot/format.h"

namespace holdfast::core {
namespace {

struct Preamble {
  std::array<char, 8> magic{'H', 'O', 'L', 'D', 'F', 'A', 'S', 'T'};
  uint32_t format = 0;
};
using PreambleBytes = std::array<char, kPreambleBytes>;

}  // namespace

std::string preamble_of(uint32_t format) {
  const auto bytes = std::bit_cast<PreambleBytes>(Preamble{.format = format});
  return {bytes.data(), bytes.size()};
}

uint32_t read_preamble(File& file, uint32_t least, uint32_t most) {
  PreambleBytes start{};
  const size_t count = file.read(start);
  const auto preamble = std::bit_cast<Preamble>(start);
  if (count != start.size() || preamble.magic != Preamble().magic) {
    refuse_as_damaged(file.path(), "it does not start as a snapshot file does");
  }
  if (preamble.format > kSnapshotFormat) {
    throw SnapshotError(fmt::format(
        "the snapshot file {} has format {}, and this Holdfast reads up to format {}; use the "
        "version that wrote it",
        quoted_path(file.path()), preamble.format, kSnapshotFormat));
  }
  if (preamble.format < least || preamble.format > most) {
    refuse_as_damaged(file.path(), "its format is not that of such a file");
  }
  return preamble.format;
}

void refuse_as_damaged(const std::filesystem::path& path, std::string_view fault) {
  throw BrokenSnapshot(
      fmt::format("the snapshot file {} is damaged: {}; restore from another "
                  "snapshot, or from a good copy of this one",
                  quoted_path(path), fault));
}

}  // namespace holdfast::core
