#include "protocol/storage/table_scan.h"

#include "protocol/storage/key_index.h"

namespace holdfast::core {
namespace {

// A key that is found by the index costs about as much as so many rows of a walk.
constexpr size_t kRowsForEachKey = 8;
constexpr size_t kSampledRows = 32;

}  // namespace

bool TableScan::read(size_t most_rows, Take take) {
  rows_left_ = most_rows;
  if (read_table(take)) return true;
  return rows_left_ > 0 && read_index(*table_.index(), take);
}

void TableScan::give(Take take, std::string_view name, const Row* row) {
  if (row == nullptr && !folders_.insert(name).second) return;
  if (!take(name, row)) rows_left_ = 0;
}

// The table's order is a random sample of its keys. While enough of them are wanted, it is also the
// quicker order, both to read and to erase.
bool TableScan::read_table(Take take) {
  size_t patience = table_.index() != nullptr ? kSampledRows : SIZE_MAX / 2;
  std::optional<Cursor> next;
  table_.walk({place_.position, place_.table_key}, [&](uint64_t position, const Row& row) {
    if (rows_left_ == 0 || patience == 0) {
      next = {position, row.key()};
      return false;
    }
    --rows_left_;
    --patience;
    if (!row.key().starts_with(prefix_) || row.key() < place_.least_key) return true;
    const ListedKey listed(row.key(), prefix_, place_.listed);
    if (listed.kind == ListedKey::Kind::kFolder) give(take, listed.name, nullptr);
    if (listed.kind != ListedKey::Kind::kKey) return true;
    patience += kRowsForEachKey;
    give(take, listed.name, &row);
    return true;
  });
  if (!next) return true;
  place_.position = next->position;
  place_.table_key = next->key;
  return false;
}

bool TableScan::read_index(const KeyIndex& index, Take take) {
  const Cursor first{place_.position, place_.table_key};
  std::optional<std::string> next =
      std::string(std::max<std::string_view>(prefix_, place_.least_key));
  const auto visit = [&](std::string_view key) {
    if (!key.starts_with(prefix_)) return false;
    if (rows_left_ == 0) {
      next = key;
      return false;
    }
    --rows_left_;
    const Row row = table_.find(key).value();
    const ListedKey listed(row.key(), prefix_, place_.listed);
    if (listed.kind == ListedKey::Kind::kKey) {
      if (Cursor::at(key) >= first) give(take, listed.name, &row);
      return true;
    }
    if (listed.kind == ListedKey::Kind::kFolder) give(take, listed.name, nullptr);
    next = listed.end();
    return false;
  };
  while (next && rows_left_ > 0) index.walk(*std::exchange(next, std::nullopt), visit);
  if (next) place_.least_key = *next;
  return !next;
}

}  // namespace holdfast::core
