#include "storage/usage.h"

#include <map>

namespace holdfast::core {

UsagePage usage_of(const Table& table, std::string_view prefix, Cursor from) {
  // A page is made in one step of the state machine, and is a small value.
  constexpr size_t kMostRows = 16'384;
  constexpr size_t kMostNameBytes = kLargeValueBytes / 2;
  constexpr size_t kBytesPerGroup = 16;
  UsagePage page{.last = true};
  std::map<std::string_view, Usage> groups;
  size_t rows = 0;
  size_t name_bytes = 0;
  table.walk(from, [&](uint64_t position, const Row& row) {
    const std::string_view key = row.key();
    if (rows++ == kMostRows || name_bytes >= kMostNameBytes) {
      page.next = position;
      page.next_key = key;
      return page.last = false;
    }
    if (!key.starts_with(prefix)) return true;
    const auto [group, is_new] = groups.try_emplace(usage_group(key, prefix));
    if (is_new) name_bytes += group->first.size() + kBytesPerGroup;
    group->second.add({.keys = 1, .bytes = key.size() + row.whole_size()});
    return true;
  });
  for (const auto& [name, usage] : groups) {
    page.groups.push_back({std::string(name), usage.keys, usage.bytes});
  }
  return page;
}

}  // namespace holdfast::core
