#include "protocol/replication/key_indexes.h"

#include "protocol/replication/range.h"

namespace holdfast::core {
namespace {

constexpr size_t kLeastIndexedRows = 64;  // Fewer are as quickly walked.
// A rank that takes a range over indexes it with about a twentieth of its time.
constexpr size_t kRowsIndexedAtOnce = 512;
constexpr Duration kIndexingPause = std::chrono::milliseconds(4);

}  // namespace

Time KeyIndexes::tend(std::span<const std::unique_ptr<Range>> ranges) {
  const Time now = services_.context.now;
  Time next = kNever;
  uint64_t bytes = 0;
  for (const auto& range : ranges) {
    Table& table = range->table();
    if (!range->serves_scans()) {
      table.drop_index();
    } else if (table.index() == nullptr && table.size() >= kLeastIndexedRows &&
               (table.index_size().bytes > 0 || has_room_for(table))) {
      if (now >= build_at_) {
        table.extend_index(kRowsIndexedAtOnce);
        build_at_ = now + kIndexingPause;
      }
      if (table.index() == nullptr) next = build_at_;
    }
    bytes += table.index_size().bytes;
  }
  charge_.set(bytes);
  if (bytes > 0) give_way(ranges);
  return next;
}

// With room to spare, so that an index is not built and dropped in turn.
bool KeyIndexes::has_room_for(const Table& table) const {
  return !services_.spare_memory().critical &&
         charge_.bytes() + 2 * bytes_for_each_key_ * table.size() <= charge_.limit();
}

void KeyIndexes::give_way(std::span<const std::unique_ptr<Range>> ranges) {
  const uint64_t limit = services_.spare_memory().critical ? 0 : charge_.limit();
  for (auto range = ranges.begin(); range != ranges.end() && charge_.bytes() > limit; ++range) {
    Table& table = (*range)->table();
    const Table::IndexSize size = table.index_size();
    if (size.bytes == 0) continue;
    bytes_for_each_key_ = size.bytes / std::max<size_t>(size.keys, kLeastIndexedRows) + 1;
    table.drop_index();
    charge_.set(charge_.bytes() - size.bytes);
    services_.context.count("key_index_given_up");
  }
}

}  // namespace holdfast::core
