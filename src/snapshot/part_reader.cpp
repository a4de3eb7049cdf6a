#include "snapshot/part_reader.h"

#include <algorithm>

#include "protocol/storage/row.h"
#include "snapshot/frames.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

namespace fs = std::filesystem;
using PageVisitor = absl::FunctionRef<void(std::vector<Item>&&)>;

constexpr size_t kReadPageItems = 4096;
constexpr size_t kReadPageBytes = size_t{1} << 20;

void check_storable(const fs::path& path, std::string_view key, Version version, size_t size) {
  if (key.empty() || key.size() > kMaxKeyBytes || version == 0 || size > kMaxValueBytes) {
    refuse_as_damaged(path, "it holds an impossible key");
  }
}

void check_not_refused(const fs::path& path, const Value& value) {
  if (!value.is_refused()) return;
  throw SnapshotError(
      fmt::format("the system refused the memory to read {}; raise `ulimit -v` and `ulimit -d`",
                  quoted_path(path)));
}

void check_length(const fs::path& path, uint64_t found, uint64_t listed) {
  if (found == listed) return;
  refuse_as_damaged(path, fmt::format("it has {} bytes, and the manifest says {}", found, listed));
}

void check_hash(const fs::path& path, uint64_t found, uint64_t listed) {
  if (found != listed) refuse_as_damaged(path, "its checksum is not the one in the manifest");
}

void read_unindexed(const fs::path& path, const SnapshotPart& part, PageVisitor visit) {
  File file(path, File::Mode::kRead);
  const FileSum found = read_frames<std::vector<Item>>(
      file, read_preamble(file, 1, 1), [&](std::vector<Item>&& page) {
        for (const Item& item : page) {
          check_storable(path, item.key, item.version, item.value.size());
          check_not_refused(path, item.value);
        }
        visit(std::move(page));
      });
  check_length(path, found.bytes, part.bytes);
  check_hash(path, found.hash, part.hash);
}

// A small value ends its item. The large ones follow the frame's body, in order.
std::vector<SavedRow> list_unindexed(const fs::path& path, const SnapshotPart& part) {
  std::vector<SavedRow> rows;
  uint64_t frame_end = kPreambleBytes;
  read_unindexed(path, part, [&](std::vector<Item>&& page) {
    const auto attached = [](const Item& item) {
      return item.value.size() - inline_size(item.value);
    };
    uint64_t in_body = frame_end + sizeof(FrameHeader) + encoded_size(uint64_t{page.size()});
    uint64_t in_attachments = frame_end += sizeof(FrameHeader) + encoded_size(page);
    for (const Item& item : page) in_attachments -= attached(item);
    for (Item& item : page) {
      in_body += encoded_size(item) - attached(item);
      in_attachments += attached(item);
      const auto size = static_cast<uint32_t>(item.value.size());
      rows.push_back({std::move(item.key), item.version, size, item.value.checksum(), 0,
                      (item.value.large() ? in_attachments : in_body) - size});
    }
  });
  std::ranges::sort(rows, {}, &SavedRow::key);
  return rows;
}

}  // namespace

// An open file, from which each read of a small piece also takes so many of the next bytes.
class PartReader::Window {
 public:
  explicit Window(const fs::path& path, size_t read_ahead = 0)
      : file_(path, File::Mode::kRead), read_ahead_(read_ahead) {}

  File& file() { return file_; }

  std::string_view bytes_at(uint64_t offset, size_t size) {
    if (offset < start_ || offset + size > start_ + bytes_.size()) {
      bytes_.resize(std::max(size, read_ahead_));
      file_.seek(start_ = offset);
      bytes_.resize(file_.read(bytes_));
    }
    return std::string_view(bytes_).substr(offset - start_, size);
  }

  template <class T>
  T piece(IndexPiece place) {
    check(place.size <= kMaxValueBytes, place.offset);
    const std::string_view bytes = bytes_at(place.offset, place.size);
    std::optional<T> found = checksum_of(bytes) == place.checksum ? decode<T>(bytes) : std::nullopt;
    check(found && !found->empty(), place.offset);
    return *std::move(found);
  }

  Value value_of(const SavedRow& row) {
    if (row.size == 0) return {};
    size_t count = 0;
    const auto fill = [&](char* out) {
      if (row.size < read_ahead_) {
        count = bytes_at(row.offset, row.size).copy(out, row.size);
      } else {
        file_.seek(row.offset);
        count = file_.read({out, row.size});
      }
    };
    const auto make = [&] { return Value::written_by(row.size, fill); };
    Value value = row.size < kLargeValueBytes ? make() : Value::or_refused(row.size, make);
    check_not_refused(file_.path(), value);
    check(count == row.size && value.checksum() == row.checksum, row.offset);
    return value;
  }

 private:
  void check(bool holds, uint64_t offset) const {
    if (holds) return;
    refuse_as_damaged(file_.path(), fmt::format("a check failed after its first {} bytes", offset));
  }

  File file_;
  size_t read_ahead_;
  uint64_t start_ = 0;
  std::string bytes_;
};

PartReader::PartReader(const fs::path& directory, const SnapshotPart& part)
    : directory_(directory), part_(part) {
  if (!part.has_index()) {
    unindexed_ = list_unindexed(path_of(0), part);
    runs_.push_back({.most_position = UINT64_MAX});
    return;
  }
  const auto check_start = [](File& file, uint64_t listed_bytes) {
    check_length(file.path(), file.size(), listed_bytes);
    read_preamble(file, 2, 2);
  };
  for (const SnapshotPack& pack : part.packs) {
    File file(directory / pack.name, File::Mode::kRead);
    check_start(file, pack.bytes);
  }
  Window window(path_of(0));
  check_start(window.file(), part.bytes);
  const std::string_view root = window.bytes_at(part.bytes - part.root_bytes, part.root_bytes);
  check_hash(path_of(0), hash_of(root), part.hash);
  auto runs = decode<std::vector<IndexRun>>(root);
  if (!runs) refuse_as_damaged(path_of(0), "it does not end in an index");
  runs_ = *std::move(runs);
  leaves_.resize(runs_.size());
}

fs::path PartReader::path_of(uint32_t pack) const {
  return directory_ / (pack == 0 ? part_.name : part_.packs[pack - 1].name);
}

const std::vector<IndexLeaf>& PartReader::leaves_of(size_t run, Window& file) {
  if (leaves_[run].empty()) leaves_[run] = file.piece<std::vector<IndexLeaf>>(runs_[run].leaves);
  return leaves_[run];
}

std::vector<SavedRow> PartReader::rows_in(size_t run, const IndexLeaf& leaf, Window& file) const {
  auto rows = file.piece<std::vector<SavedRow>>(leaf.rows);
  const bool has_blocks = runs_[run].has_blocks;
  for (const SavedRow& row : rows) {
    check_storable(file.file().path(), row.key, row.version, row.size);
    if (row.pack > part_.packs.size() || (row.pack != 0) != has_blocks ||
        (row.size > kMostLoggedBytes) != has_blocks) {
      refuse_as_damaged(path_of(0), "it puts a value in an impossible place");
    }
  }
  return rows;
}

void PartReader::walk(size_t run, std::string_view from,
                      absl::FunctionRef<bool(SavedRow&&)> visit) {
  if (!part_.has_index()) {
    auto row = std::ranges::lower_bound(unindexed_, from, {}, &SavedRow::key);
    while (row != unindexed_.end() && visit(SavedRow(*row))) ++row;
    return;
  }
  Window file(path_of(0));
  const std::vector<IndexLeaf>& leaves = leaves_of(run, file);
  auto leaf = std::ranges::upper_bound(leaves, from, {}, &IndexLeaf::first_key);
  for (leaf -= leaf == leaves.begin() ? 0 : 1; leaf != leaves.end(); ++leaf) {
    for (SavedRow& row : rows_in(run, *leaf, file)) {
      if (row.key >= from && !visit(std::move(row))) return;
    }
  }
}

std::optional<SavedRow> PartReader::find(std::string_view key) {
  const uint64_t position = position_of(key);
  std::optional<SavedRow> found;
  for (size_t run = 0; run < runs_.size() && !found; ++run) {
    if (position < runs_[run].least_position || position > runs_[run].most_position) continue;
    walk(run, key, [&](SavedRow&& row) {
      if (row.key == key) found = std::move(row);
      return false;
    });
  }
  return found;
}

Value PartReader::value_of(const SavedRow& row) { return Window(path_of(row.pack)).value_of(row); }

// In the order of their values, which is that of a table and so the quickest to restore.
std::vector<SavedRow> PartReader::rows_of(size_t run) {
  Window file(path_of(0), kCacheStepBytes);
  std::vector<SavedRow> rows;
  for (const IndexLeaf& leaf : leaves_of(run, file)) {
    std::ranges::move(rows_in(run, leaf, file), std::back_inserter(rows));
  }
  std::ranges::sort(rows, {}, [](const SavedRow& row) { return std::pair(row.pack, row.offset); });
  return rows;
}

std::vector<SavedRow> PartReader::rows_of_blocks() {
  std::vector<SavedRow> rows;
  for (size_t run = 0; run < runs_.size(); ++run) {
    if (runs_[run].has_blocks) std::ranges::move(rows_of(run), std::back_inserter(rows));
  }
  return rows;
}

void PartReader::read_all(bool blocks, PageVisitor visit) {
  std::optional<Window> file;
  uint32_t open_pack = 0;
  std::vector<Item> page;
  size_t page_bytes = 0;
  for (size_t run = 0; run < runs_.size(); ++run) {
    if (runs_[run].has_blocks != blocks) continue;
    for (SavedRow& row : rows_of(run)) {
      if (std::exchange(open_pack, row.pack) != row.pack || !file) {
        file.emplace(path_of(row.pack), blocks ? 0 : kCacheStepBytes);
      }
      Value value = file->value_of(row);
      page.push_back({std::move(row.key), row.version, std::move(value)});
      page_bytes += row.size;
      if (page.size() < kReadPageItems && page_bytes < kReadPageBytes) continue;
      visit(std::exchange(page, {}));
      page_bytes = 0;
    }
  }
  visit(std::move(page));
}

void read_part(const fs::path& directory, const SnapshotPart& part, bool blocks,
               PageVisitor visit) {
  if (part.has_index()) return PartReader(directory, part).read_all(blocks, visit);
  read_unindexed(directory / part.name, part, [&](std::vector<Item>&& page) {
    std::erase_if(page, [&](const Item& item) { return item.value.is_block() != blocks; });
    visit(std::move(page));
  });
}

}  // namespace holdfast::core
