#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "membership/context.h"
#include "membership/view/view_news.h"

namespace holdfast::core {

// Sends the messages that may hold a large value. A value that has credit goes at once. Any other
// is offered, and moves only as its receiver pulls it.
class BlockSender {
 public:
  explicit BlockSender(const Context& context) : context_(context) {}

  // Returns whether the value was only offered.
  bool send(Member to, Carrier&& carrier, size_t credit, Time deadline);

  // A value that this rank is still pulling can be sent on already, as far as it has arrived.
  void on_filling(BlockId id, const Value& value);
  void on_filled(BlockId id, uint32_t bytes);
  void on_abandoned(BlockId id);

  // The block, if this rank has all of it on offer; else no bytes.
  [[nodiscard]] Value find_whole(BlockId id) const;

  void on(Member from, const Pull& pull);
  void on(Member from, const Release& release);
  void on_view(const ViewNews& news);
  void on_link_lost(Member peer);
  Time tick();

 private:
  struct Receiver {
    uint32_t offers = 0;
    Time heard;
  };
  struct Block {
    Value value;
    uint32_t ready = 0;
    absl::btree_map<Member, Receiver> receivers;
  };
  using Blocks = absl::btree_map<BlockId, Block>;

  void drop_receivers(absl::FunctionRef<bool(Member, const Receiver&)> unwanted);
  Blocks::iterator forget(Blocks::iterator block);
  Blocks::iterator forget_if_unused(Blocks::iterator block);

  const Context& context_;
  Blocks blocks_;
  absl::flat_hash_map<const char*, BlockId> ids_;  // By where the bytes are.
  uint64_t last_number_ = 0;
  Time sweep_at_ = kNever;
};

}  // namespace holdfast::core
