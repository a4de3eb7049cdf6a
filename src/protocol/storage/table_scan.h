#pragma once

#include "protocol/storage/table.h"
#include "wire/scan.h"

namespace holdfast::core {

// One page of a scan of a table. If the table has its index, the page costs about as much as the
// names that it lists, whatever other keys there are.
class TableScan {
 public:
  // The name points into the table. A folder has no row. Returns whether the page has more room.
  using Take = absl::FunctionRef<bool(std::string_view name, const Row* row)>;

  TableScan(const Table& table, std::string_view prefix, ScanPlace place)
      : table_(table), prefix_(prefix), place_(std::move(place)) {}

  // Looks at no more than `most_rows`. Returns whether the scan has ended.
  bool read(size_t most_rows, Take take);

  // Where the next page begins.
  [[nodiscard]] const ScanPlace& place() const { return place_; }

 private:
  bool read_table(Take take);
  bool read_index(const KeyIndex& index, Take take);
  void give(Take take, std::string_view name, const Row* row);

  const Table& table_;
  std::string_view prefix_;
  ScanPlace place_;
  size_t rows_left_ = 0;
  absl::btree_set<std::string_view> folders_;  // Of this page.
};

}  // namespace holdfast::core
