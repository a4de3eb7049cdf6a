#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "snapshot/format.h"
#include "snapshot/index.h"

namespace holdfast::core {

// Finds keys in one range's file, and checks all that it reads. It holds no file open. A file of
// format 1 has no index, so it is read whole at once, and counts as one run.
class PartReader {
 public:
  PartReader(const std::filesystem::path& directory, const SnapshotPart& part);

  std::optional<SavedRow> find(std::string_view key);
  Value value_of(const SavedRow& row);

  [[nodiscard]] size_t runs() const { return runs_.size(); }
  // Visits a run's rows by key, from `from` on, until `visit` returns false.
  void walk(size_t run, std::string_view from, absl::FunctionRef<bool(SavedRow&&)> visit);

  // These two are for a file that has an index.
  std::vector<SavedRow> rows_of_blocks();
  void read_all(bool blocks, absl::FunctionRef<void(std::vector<Item>&&)> visit);

 private:
  class Window;

  [[nodiscard]] std::filesystem::path path_of(uint32_t pack) const;
  const std::vector<IndexLeaf>& leaves_of(size_t run, Window& file);
  std::vector<SavedRow> rows_in(size_t run, const IndexLeaf& leaf, Window& file) const;
  std::vector<SavedRow> rows_of(size_t run);

  std::filesystem::path directory_;
  SnapshotPart part_;
  std::vector<IndexRun> runs_;
  std::vector<std::vector<IndexLeaf>> leaves_;  // By run. Each is read when it is first needed.
  std::vector<SavedRow> unindexed_;
};

// Hands over either the blocks or all other items, a page at a time, each checked first. In format
// 1 only the end shows that the file is the listed one, so they count for nothing if this throws.
void read_part(const std::filesystem::path& directory, const SnapshotPart& part, bool blocks,
               absl::FunctionRef<void(std::vector<Item>&&)> visit);

}  // namespace holdfast::core
