#include "testing/harness/history/entry_file.h"

#include <fmt/format.h>

#include <cstring>

namespace holdfast::harness {
namespace {

constexpr std::string_view kFirstLine = "holdfast record 1\n";
using Length = uint32_t;

}  // namespace

EntryFile::EntryFile(const std::filesystem::path& path) : file_(tools::create_file(path)) {
  tools::write_all(file_, kFirstLine);
}

void EntryFile::append_bytes(std::string_view bytes) {
  const auto length = std::bit_cast<std::array<char, sizeof(Length)>>(Length(bytes.size()));
  tools::write_all(file_, std::string(length.data(), length.size()).append(bytes));
}

// A last entry that is cut short is one whose writer was killed while writing it.
void visit_entries(const std::filesystem::path& path,
                   const std::function<bool(std::string_view)>& take) {
  const std::string bytes = tools::read_file(path);
  std::string_view rest = bytes;
  if (!rest.starts_with(kFirstLine) && !kFirstLine.starts_with(rest)) {
    throw std::runtime_error(fmt::format("{:?} is not a record of a run", path.string()));
  }
  rest.remove_prefix(std::min(rest.size(), kFirstLine.size()));
  for (Length length = 0; rest.size() >= sizeof length; rest.remove_prefix(length)) {
    std::memcpy(&length, rest.data(), sizeof length);
    rest.remove_prefix(sizeof length);
    if (length > rest.size()) return;
    if (!take(rest.substr(0, length))) {
      throw std::runtime_error(
          fmt::format("{:?} is damaged at byte {}, or was written by another version of holdfast",
                      path.string(), bytes.size() - rest.size()));
    }
  }
}

}  // namespace holdfast::harness
