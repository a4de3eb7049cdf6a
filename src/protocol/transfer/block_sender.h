#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <array>

#include "protocol/transfer/reader_tree.h"
#include "protocol/transfer/transfer_host.h"

namespace holdfast::core {

// Keeps the values that this process has on offer, and answers the pulls for their pieces.
class BlockSender {
 public:
  explicit BlockSender(TransferHost& host) : host_(host) {}

  // Keeps the value until `to` has released it or fallen silent.
  BlockHandle offer(Member to, const Value& value);
  // The same for a value that is still being filled, under a name of its own. It ends with
  // on_filled for all its bytes, or with on_abandoned.
  BlockHandle offer_filling(Member to, const Value& value);
  // The same for a stored value. While other readers pull it, the handle names one of them.
  // With `wants_direct` it names this process, unless too many readers pull from here already.
  BlockHandle share(const ReaderTree::Reader& reader, const Value& value, bool wants_direct);
  // Sends the message, with an offer in place of a value that is larger than `credit`. Returns
  // whether the value was only offered.
  bool send(Member to, Carrier&& carrier, size_t credit, Time deadline);
  // While the result lasts, every offer of this whole value has the same name. So a receiver that
  // is offered it by two ranks pulls it once. The result must not outlive this object.
  [[nodiscard]] std::shared_ptr<void> hold_name(const Value& value);
  // False only if some of the bytes have certainly never been sent.
  [[nodiscard]] bool has_left(BlockId id) const;
  // A flag for watch(), which also holds the value's name.
  [[nodiscard]] std::shared_ptr<bool> make_watcher(const Value& value);
  // Sets the flag once the last byte of an offered value has been sent to anybody.
  void watch(const Value& value, const std::shared_ptr<bool>& has_left);
  // How far a value on offer has got, from 0 to 1: as pieces that have been sent, or as fragments
  // that keepers have confirmed.
  [[nodiscard]] double share_moved(const Value& value) const;
  [[nodiscard]] std::optional<BlockId> name_of(const Value& value) const;
  void note_scattered(BlockId id, double share);
  // The table has let go of a value. It stays on offer to its readers only if all such values but
  // the largest fit `limit`. Otherwise they ask again, and get the new one.
  void on_replaced(const Value& value, uint64_t limit);
  [[nodiscard]] uint64_t replaced_bytes() const;
  // Takes back all offers of the value.
  void withdraw(const Value& value);

  // A value that this process is pulling can be sent on already, as far as it has arrived.
  void on_expected(BlockId id, uint32_t referral = 0);
  void on_filling(BlockId id, const Value& value);
  void on_filled(BlockId id, uint32_t bytes);
  void on_abandoned(BlockId id, bool may_resume);

  // The block, if all of it is on offer here; else no bytes.
  [[nodiscard]] Value find_whole(BlockId id) const;
  [[nodiscard]] bool is_idle() const { return blocks_.empty(); }
  [[nodiscard]] bool is_awaited(BlockId id) const;

  void on(Member from, const Pull& pull);
  void on(Member from, const Release& release);
  void on_down(absl::FunctionRef<bool(Member)> is_down);
  void on_link_lost(Member peer);
  Time tick();

 private:
  enum class State : uint8_t {
    kAskedFor,  // By a reader that was referred here, and is ahead of this rank's own answer.
    kArriving,
    kWhole,
  };
  struct Receiver {
    uint32_t series = 0;
    uint32_t offers = 0;
    uint32_t referral = 0;  // That sent it here, if one did.
    Time heard;
    std::vector<Pull> early;  // For bytes that have yet to arrive here.
  };
  struct Block {
    State state = State::kAskedFor;
    Value value;
    uint32_t ready = 0;
    uint32_t sent = 0;  // To the receiver that is furthest.
    double share_scattered = 0;
    uint32_t holds = 0;
    uint32_t referrals_made = 0;
    uint32_t own_referral = 0;  // Under which this rank pulls it.
    bool is_shared = false;     // With readers.
    bool is_replaced = false;   // Only they keep it in memory.
    absl::btree_map<Member, Receiver> receivers;
    ReaderTree readers;
    std::vector<std::weak_ptr<bool>> watchers;
  };
  using Kept = std::pair<BlockId, Time>;
  using Blocks = absl::btree_map<BlockId, Block>;

  Blocks::iterator block_for(const Value& value);
  BlockHandle offer_block(Member to, Blocks::iterator block);
  [[nodiscard]] BlockHandle handle_of(Blocks::const_iterator block) const;
  void drop_receivers(absl::FunctionRef<bool(const Block&, Member, const Receiver&)> unwanted);
  static bool is_too_late(const Block& block, uint32_t referral);
  static void note_sent(Block& block, uint32_t bytes);
  void answer(Member to, Block& block, const Pull& pull);
  void keep(BlockId id);
  void note_ended(BlockId id);
  Blocks::iterator forget(Blocks::iterator block);
  Blocks::iterator forget_if_unused(Blocks::iterator found);

  TransferHost& host_;
  Blocks blocks_;
  absl::flat_hash_map<const char*, BlockId> ids_;  // By where the bytes are.
  // These keep their names until then, for readers that ask again and go on from what they have.
  std::array<Kept, 4> kept_{};
  // The last that were pulled here. A reader that is referred here for one of them is too late.
  std::array<BlockId, 32> ended_{};
  size_t endings_ = 0;
  uint64_t last_number_ = 0;
  uint32_t last_series_ = 0;
  Time sweep_at_ = kNever;
};

}  // namespace holdfast::core
