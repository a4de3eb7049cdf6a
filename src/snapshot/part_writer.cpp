#include "snapshot/part_writer.h"

#include <algorithm>

#include "protocol/storage/row.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

// A scan reads a list of leaves and one leaf for each run.
constexpr size_t kRunBytes = size_t{4} << 20;  // In memory.
constexpr size_t kIndexLeafBytes = size_t{4} << 10;

}  // namespace

void PartWriter::add(Item&& item) {
  const Value& value = item.value;
  add_row({.key = std::move(item.key),
           .version = item.version,
           .size = static_cast<uint32_t>(value.size()),
           .checksum = value.has_checksum() ? value.checksum() : checksum_of(value.bytes()),
           .offset = file_.bytes()});
  file_.add(value.bytes());
  if (rows_bytes_ >= kRunBytes) end_run();
}

SnapshotPart PartWriter::finish(std::vector<SavedRow> blocks, std::vector<SnapshotPack> packs) {
  end_run();
  for (SavedRow& row : blocks) {
    add_row(std::move(row));
    if (rows_bytes_ >= kRunBytes) end_run();
  }
  end_run();
  const std::string root = encode(runs_);
  file_.add(root);
  file_.finish();
  part_.bytes = file_.bytes();
  part_.hash = hash_of(root);
  part_.root_bytes = root.size();
  part_.packs = std::move(packs);
  return part_;
}

void PartWriter::add_row(SavedRow&& row) {
  rows_bytes_ += sizeof(row) + row.key.size();
  rows_.push_back(std::move(row));
  ++part_.keys;
}

void PartWriter::end_run() {
  if (rows_.empty()) return;
  IndexRun run{.has_blocks = rows_.front().pack != 0, .least_position = UINT64_MAX};
  std::ranges::sort(rows_, {}, &SavedRow::key);
  std::vector<IndexLeaf> leaves;
  std::vector<SavedRow> leaf;
  size_t leaf_bytes = 0;
  for (SavedRow& row : rows_) {
    const uint64_t position = position_of(row.key);
    run.least_position = std::min(run.least_position, position);
    run.most_position = std::max(run.most_position, position);
    leaf_bytes += encoded_size(row);
    const bool is_last = &row == &rows_.back();
    leaf.push_back(std::move(row));
    // With long keys, the list of leaves must still be far shorter than the leaves.
    const bool is_full = leaf_bytes >= std::max(kIndexLeafBytes, 64 * leaf.front().key.size());
    if (!is_full && !is_last) continue;
    leaves.push_back({leaf.front().key, add_piece(encode(leaf))});
    leaf.clear();
    leaf_bytes = 0;
  }
  run.leaves = add_piece(encode(leaves));
  runs_.push_back(run);
  rows_.clear();
  rows_bytes_ = 0;
}

IndexPiece PartWriter::add_piece(std::string_view bytes) {
  const IndexPiece piece{file_.bytes(), static_cast<uint32_t>(bytes.size()), checksum_of(bytes)};
  file_.add(bytes);
  return piece;
}

}  // namespace holdfast::core
