#pragma once

#include "snapshot/format.h"
#include "snapshot/index.h"
#include "snapshot/stream_file.h"

namespace holdfast::core {

// Writes a range's file: the values that are no blocks, and the index of all keys.
class PartWriter {
 public:
  explicit PartWriter(const std::filesystem::path& path)
      : file_(path), part_{.name = path.filename()} {}

  void add(Item&& item);
  // Syncs and closes the file. The packs must be closed first; see BlockPacks.
  SnapshotPart finish(std::vector<SavedRow> blocks, std::vector<SnapshotPack> packs);

 private:
  void add_row(SavedRow&& row);
  void end_run();
  IndexPiece add_piece(std::string_view bytes);

  StreamFile file_;
  SnapshotPart part_;
  std::vector<SavedRow> rows_;  // Of the run that is under way.
  size_t rows_bytes_ = 0;
  std::vector<IndexRun> runs_;
};

}  // namespace holdfast::core
