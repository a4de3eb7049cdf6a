#include "snapshot/block_packs.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "protocol/storage/row.h"
#include "snapshot/frames.h"
#include "snapshot/part_reader.h"
#include "wire/listed_block.h"

namespace holdfast::core {
namespace {

namespace fs = std::filesystem;

constexpr auto kPlaceInTable = [](const auto& placed) {
  return Cursor{placed.position, placed.row.key};
};

uint32_t draw_of(const ListedBlock& block) { return static_cast<uint32_t>(block.digest >> 32); }

// A link to a symbolic link is one too, and BeeGFS can make one in place of a hard link. Either
// would break with the earlier snapshot. Nobody may change the file who could not change a new one.
bool is_file_of_own(const fs::path& link, uint64_t bytes) {
  struct stat file {};
  struct stat folder {};
  return lstat(link.c_str(), &file) == 0 && lstat(link.parent_path().c_str(), &folder) == 0 &&
         S_ISREG(file.st_mode) && std::cmp_equal(file.st_size, bytes) &&
         file.st_uid == folder.st_uid &&
         (file.st_mode & ~folder.st_mode & (S_IWGRP | S_IWOTH)) == 0;
}

}  // namespace

BlockPacks::BlockPacks(fs::path staging, RangeId range)
    : staging_(std::move(staging)), range_(range) {
  try {
    if (const auto earlier = earlier_part_of(staging_, range)) take_stock(*earlier);
  } catch (const std::runtime_error&) {
    packs_.clear();
    earlier_.clear();
  }
  begin_pass();
}

void BlockPacks::take_stock(const EarlierPart& earlier) {
  const bool is_published = !earlier.snapshot.empty();
  const fs::path directory = is_published ? staging_.parent_path() / earlier.snapshot : staging_;
  std::vector<bool> is_usable;
  for (SnapshotPack pack : earlier.part.packs) {
    pack.shares += is_published ? 1 : 0;
    is_usable.push_back(pack.shares <= kMostShares || is_hasty(staging_));
    packs_.push_back({is_published ? directory : fs::path(), std::move(pack)});
  }
  for (SavedRow& row : PartReader(directory, earlier.part).rows_of_blocks()) {
    if (is_usable[row.pack - 1]) earlier_.push_back({position_of(row.key), std::move(row)});
  }
  std::ranges::sort(earlier_, {}, kPlaceInTable);
}

void BlockPacks::begin_pass() {
  passed_ = 0;
  for (Pack& pack : packs_) pack = {std::move(pack.source), std::move(pack.saved), pack.is_own};
  for (const Placed& each : earlier_) packs_[each.row.pack - 1].listed_bytes += each.row.size;
}

// The store is the same, so the key and version alone should name the bytes. The rest is for the
// day on which they do not: the checksum is of the bytes, and the draw is of the put.
const BlockPacks::Placed* BlockPacks::twin_of(const Item& listed) const {
  const std::optional<ListedBlock> block = listed_block_in(listed.value);
  if (!block) return nullptr;
  const auto found = std::ranges::lower_bound(earlier_, Cursor::at(listed.key), {}, kPlaceInTable);
  if (found == earlier_.end()) return nullptr;
  const SavedRow& row = found->row;
  const bool is_same = row.key == listed.key && row.version == listed.version &&
                       row.size == block->size && row.checksum == block->checksum &&
                       row.draw == draw_of(*block);
  return is_same ? &*found : nullptr;
}

void BlockPacks::review(const Page& page) {
  const Cursor end{page.next, page.next_key};
  for (; passed_ < earlier_.size(); ++passed_) {
    const Placed& each = earlier_[passed_];
    if (!page.last && kPlaceInTable(each) >= end) break;
    packs_[each.row.pack - 1].passed_bytes += each.row.size;
  }
  for (const Item& item : page.items) {
    if (const Placed* twin = twin_of(item))
      packs_[twin->row.pack - 1].wanted_bytes += twin->row.size;
  }
}

bool BlockPacks::share(const Item& listed) {
  const Placed* twin = twin_of(listed);
  if (twin == nullptr) return false;
  Pack& pack = packs_[twin->row.pack - 1];
  if (pack.use == Pack::Use::kUndecided) {
    pack.use = adopt(pack) ? Pack::Use::kUsed : Pack::Use::kRefused;
  }
  if (pack.use != Pack::Use::kUsed) return false;
  if (!is_intact(twin->row, pack)) {
    has_met_damage_ = true;
    return false;
  }
  rows_.push_back(*twin);
  return true;
}

// Unseen damage would pass into each new snapshot, while a series removed its last good one. What
// is in the partial directory has been written or read by this save.
bool BlockPacks::is_intact(const SavedRow& row, Pack& pack) const {
  if (pack.source.empty() || is_hasty(staging_)) return true;
  try {
    if (!pack.file)
      pack.file = std::make_unique<File>(staging_ / pack.saved.name, File::Mode::kRead);
    return pack.file->checksum_at(row.offset, row.size) == row.checksum;
  } catch (const SnapshotError&) {
    return false;
  }
}

// A pack that is mostly waste is not shared. Pages come in the order of a hash, so the rows that
// have passed are a fair sample.
bool BlockPacks::adopt(Pack& pack) const {
  const double wanted_share = static_cast<double>(pack.wanted_bytes) /
                              static_cast<double>(std::max<uint64_t>(pack.passed_bytes, 1));
  const double wanted = wanted_share * static_cast<double>(pack.listed_bytes);
  const bool is_waste = 2 * wanted < static_cast<double>(pack.saved.bytes - kPreambleBytes);
  if (is_waste && !is_hasty(staging_)) return false;
  if (pack.is_own) return true;
  std::string name = new_name();
  std::error_code error;
  create_hard_link((pack.source.empty() ? staging_ : pack.source) / pack.saved.name,
                   staging_ / name, error);
  if (error || !is_file_of_own(staging_ / name, pack.saved.bytes)) {
    remove(staging_ / name, error);
    return false;
  }
  utimensat(AT_FDCWD, (staging_ / name).c_str(), nullptr, 0);  // Against purges by age.
  pack.saved.name = std::move(name);
  return pack.is_own = true;
}

std::string BlockPacks::new_name() const { return new_part_name(range_).append(kPackSuffix); }

void BlockPacks::write(const Item& listed, const Value& block) {
  if (!new_pack_) {
    packs_.push_back({.saved = {new_name()}, .is_own = true, .use = Pack::Use::kUsed});
    new_pack_ = std::make_unique<StreamFile>(staging_ / packs_.back().saved.name);
  }
  const ListedBlock expected = listed_block_in(listed.value).value_or(ListedBlock{});
  const uint64_t offset = new_pack_->bytes();
  const uint32_t checksum = new_pack_->add_summing(block.bytes());
  const auto denies = [&](uint32_t known) { return known != 0 && known != checksum; };
  if (block.bytes().size() != expected.size || denies(expected.checksum) ||
      denies(block.checksum())) {
    throw damaged_in_memory();
  }
  rows_.push_back({position_of(listed.key),
                   {listed.key, listed.version, expected.size, checksum,
                    static_cast<uint32_t>(packs_.size()), offset, draw_of(expected)}});
}

void BlockPacks::close_new_pack() {
  if (!new_pack_) return;
  new_pack_->finish();
  packs_.back().saved.bytes = std::exchange(new_pack_, nullptr)->bytes();
}

SnapshotPart BlockPacks::finish(PartWriter& part) {
  close_new_pack();
  std::vector<SnapshotPack> used;
  std::vector<uint32_t> numbers;
  for (const Pack& pack : packs_) {
    if (pack.use == Pack::Use::kUsed) used.push_back(pack.saved);
    numbers.push_back(static_cast<uint32_t>(used.size()));
  }
  std::vector<SavedRow> rows;
  for (Placed& each : rows_) {
    each.row.pack = numbers[each.row.pack - 1];
    rows.push_back(std::move(each.row));
  }
  return part.finish(std::move(rows), std::move(used));
}

void BlockPacks::set_aside() {
  close_new_pack();
  const auto rest = rows_.empty() ? earlier_.begin()
                                  : std::ranges::upper_bound(earlier_, kPlaceInTable(rows_.back()),
                                                             {}, kPlaceInTable);
  std::move(rest, earlier_.end(), std::back_inserter(rows_));
  earlier_ = std::exchange(rows_, {});
  begin_pass();
}

bool BlockPacks::resume(fs::path staging) {
  staging_ = std::move(staging);
  bool has_any = false;
  for (Pack& pack : packs_) {
    if (!pack.is_own) continue;
    std::error_code ignored;
    if (pack.listed_bytes == 0) {
      remove(staging_ / pack.saved.name, ignored);
      pack.is_own = false;
    } else if (file_size(staging_ / pack.saved.name, ignored) != pack.saved.bytes) {
      return false;
    }
    has_any |= pack.is_own;
  }
  return has_any;
}

void BlockPacks::remove_own() {
  std::error_code ignored;
  for (const Pack& pack : packs_) {
    if (pack.is_own) remove(staging_ / pack.saved.name, ignored);
  }
}

void check_shared_blocks(const fs::path& snapshot, const SnapshotPart& part) {
  std::vector<std::unique_ptr<File>> files(part.packs.size());
  for (const SavedRow& row : PartReader(snapshot, part).rows_of_blocks()) {
    const SnapshotPack& pack = part.packs[row.pack - 1];
    if (pack.shares == 0) continue;
    std::unique_ptr<File>& file = files[row.pack - 1];
    if (!file) file = std::make_unique<File>(snapshot / pack.name, File::Mode::kRead);
    if (file->checksum_at(row.offset, row.size) == row.checksum) continue;
    refuse_as_damaged(file->path(), "a block that it shares fails its checksum");
  }
}

}  // namespace holdfast::core
