#pragma once

#include <memory>

#include "snapshot/earlier_parts.h"
#include "snapshot/index.h"
#include "snapshot/part_writer.h"
#include "snapshot/stream_file.h"

namespace holdfast::core {

// The blocks of one range in one save. One that an earlier pack has is shared, by a hard link to
// that pack, and the others go into a new pack. So the snapshot needs no other directory.
//
// A pack never changes once it is closed, and each writer links it under a name of its own, which
// no other writer removes. A block is read back before it is shared, so whatever is wrong with an
// earlier pack, its blocks are just written anew. A hasty save has no time for that: it shares all
// that it can, and reads it back once it is published.
class BlockPacks {
 public:
  // So many later snapshots share a pack, and then a hasty one. This bounds a range's files.
  static constexpr uint32_t kMostShares = 8;

  BlockPacks(std::filesystem::path staging, RangeId range);

  // Call these for each page of Op::kExport, and then for each of its listed blocks in turn.
  void review(const Page& page);
  [[nodiscard]] bool share(const Item& listed);
  void write(const Item& listed, const Value& block);  // If it could not be shared.

  SnapshotPart finish(PartWriter& part);
  [[nodiscard]] bool has_met_damage() const { return has_met_damage_; }  // In an earlier pack.

  // The cut is lost. Closes the new pack, so that the next cut can go on from it.
  void set_aside();
  // Returns false if what was set aside is not in `staging`, the directory's new name.
  [[nodiscard]] bool resume(std::filesystem::path staging);
  void remove_own();

 private:
  struct Pack {
    enum class Use : uint8_t { kUndecided, kUsed, kRefused };

    std::filesystem::path source;  // Its directory, if that is not the partial one.
    SnapshotPack saved;
    bool is_own = false;  // This has written or linked it.
    Use use = Use::kUndecided;
    // The bytes of its earlier rows, of those that pages have passed, and of those still wanted.
    uint64_t listed_bytes = 0;
    uint64_t passed_bytes = 0;
    uint64_t wanted_bytes = 0;
    std::unique_ptr<File> file;  // To read it back.
  };
  struct Placed {
    uint64_t position = 0;
    SavedRow row;  // Its pack is counted in `packs_`.
  };

  void take_stock(const EarlierPart& earlier);
  void begin_pass();
  [[nodiscard]] const Placed* twin_of(const Item& listed) const;
  [[nodiscard]] bool adopt(Pack& pack) const;
  [[nodiscard]] bool is_intact(const SavedRow& row, Pack& pack) const;
  [[nodiscard]] std::string new_name() const;
  void close_new_pack();

  std::filesystem::path staging_;
  RangeId range_;
  std::vector<Pack> packs_;
  std::vector<Placed> earlier_;  // In the order of the pages.
  size_t passed_ = 0;
  bool has_met_damage_ = false;
  std::vector<Placed> rows_;
  std::unique_ptr<StreamFile> new_pack_;  // The last of `packs_`.
};

// Reads back the blocks that a part has from earlier snapshots. Throws SnapshotError.
void check_shared_blocks(const std::filesystem::path& snapshot, const SnapshotPart& part);

}  // namespace holdfast::core
