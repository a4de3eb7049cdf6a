#pragma once

#include <functional>

#include "command/system/files.h"
#include "wire/codec.h"

namespace holdfast::harness {

// A new file of entries: a first line, then for each a 4-byte length and its wire encoding. An
// entry is in the kernel's hands when append returns, so killing the writer loses none.
class EntryFile {
 public:
  explicit EntryFile(const std::filesystem::path& path);

  template <class Entry>
  void append(const Entry& entry) {
    append_bytes(core::encode(entry));
  }

 private:
  void append_bytes(std::string_view bytes);
  tools::Descriptor file_;
};

// Calls `take` for each whole entry. Throws std::runtime_error, naming the file, if that is of
// another kind or `take` returns false.
void visit_entries(const std::filesystem::path& path,
                   const std::function<bool(std::string_view)>& take);

template <class Entry>
std::vector<Entry> read_entries(const std::filesystem::path& path) {
  std::vector<Entry> entries;
  visit_entries(path, [&](std::string_view bytes) {
    std::optional<Entry> entry = core::decode<Entry>(bytes);
    if (entry) entries.push_back(std::move(*entry));
    return entry.has_value();
  });
  return entries;
}

}  // namespace holdfast::harness
