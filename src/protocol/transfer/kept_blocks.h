#pragma once

#include <functional>
#include <map>
#include <vector>

#include "protocol/transfer/partial_value.h"
#include "protocol/transfer/transfer_host.h"

namespace holdfast::core {

// Keeps what a receiver has of the blocks whose calls failed, so that a repeated call goes on from
// there. It finds them by size and digest: a repeated put has a new name, so that its pieces can
// never complete the earlier write. See journal/bursts.md.
class KeptBlocks {
 public:
  // One try at moving a value here.
  struct Try {
    BlockHandle handle;
    bool is_answer = false;
    Time turn;  // Its place in the receiver's line.
    Time deadline;
    // If it fails before then, time was not what it lacked, and its bytes can quickly come again.
    Time worth_keeping_from;
    PartialValue pieces;
  };

  explicit KeptBlocks(TransferHost& host) : host_(host) {}

  // The memory that they may take beyond a small allowance. It is asked again as the store fills.
  void set_room(std::function<uint64_t()> room) { room_ = std::move(room); }

  // Whether an offer may repeat a try that has yet to end here. The caller's deadline comes a
  // little before the receiver's.
  [[nodiscard]] bool may_repeat(const BlockHandle& offer, const BlockHandle& earlier,
                                Time deadline) const;

  void keep(Try&& failed);
  // Pieces of that try are still on their way, until on_last_piece or for a moment.
  void await_pieces(const BlockHandle& handle);
  void on(Member from, const Piece& piece);
  void on_last_piece(Member from, BlockId id);
  [[nodiscard]] bool awaits_pieces(BlockId id) const { return awaited_.contains(id); }
  // A try of the same value that awaits pieces.
  [[nodiscard]] std::optional<BlockId> find_awaiting(const BlockHandle& handle) const;

  // A write's value has arrived whole. It is kept if its other owners drop it without storing it.
  void watch(Try&& arrived);

  // The try of this value that has got furthest, or null. It lasts until the next call.
  const Try* find(const BlockHandle& handle);
  PartialValue take(const BlockHandle& handle);

  [[nodiscard]] uint64_t bytes() const;
  void give_up() { trim(/*answers=*/false, 0, 0); }  // The pieces of all writes.

  Time tick();

 private:
  // The size, the checksum, and the digest or else the name.
  using Key = std::tuple<uint32_t, uint32_t, uint64_t, BlockId>;
  struct Entry : Try {
    Time kept_until;
  };
  using Entries = std::multimap<Key, Entry>;
  struct Awaited {
    BlockHandle handle;
    Time until;
  };

  static Key key_of(const BlockHandle& handle);
  Entries::iterator furthest(const BlockHandle& handle);
  void review_watched(const BlockHandle* offer = nullptr);
  void trim();
  uint64_t trim(bool answers, uint64_t limit, size_t least_count);

  TransferHost& host_;
  std::function<uint64_t()> room_ = [] { return 0; };
  Entries entries_;
  std::map<BlockId, Awaited> awaited_;
  std::vector<Entry> watched_;
  Time review_at_;
};

}  // namespace holdfast::core
