#include "protocol/storage/usage.h"

#include <map>

#include "protocol/storage/table_scan.h"

namespace holdfast::core {

UsagePage usage_of(const Table& table, std::string_view prefix, ScanPlace place) {
  // A page is made in one step of the state machine, and is a small value.
  constexpr size_t kMostRows = 16'384;
  constexpr size_t kMostNameBytes = kLargeValueBytes / 2;
  constexpr size_t kBytesPerGroup = 16;
  std::map<std::string_view, Usage> groups;
  size_t name_bytes = 0;
  place.listed = Listed::kAll;
  TableScan scan(table, prefix, std::move(place));
  UsagePage page;
  page.last = scan.read(kMostRows, [&](std::string_view key, const Row* row) {
    const auto [group, is_new] = groups.try_emplace(usage_group(key, prefix));
    if (is_new) name_bytes += group->first.size() + kBytesPerGroup;
    group->second.add({.keys = 1, .bytes = key.size() + row->whole_size()});
    return name_bytes < kMostNameBytes;
  });
  if (!page.last) page.next_key = encode(scan.place());
  for (const auto& [name, usage] : groups) {
    page.groups.push_back({std::string(name), usage.keys, usage.bytes});
  }
  return page;
}

}  // namespace holdfast::core
