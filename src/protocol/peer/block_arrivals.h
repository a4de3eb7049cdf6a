#pragma once

#include <functional>

#include "protocol/replication/ranges.h"
#include "protocol/transfer/block_receiver.h"

namespace holdfast::core {

// Pulls the block that a message has only offered, and then delivers that message as if it had come
// whole. If the block is lost or too late, it tells whoever waits for it.
class BlockArrivals {
 public:
  using Dispatch = std::function<void(Member from, Envelope&&)>;
  using OnReply = std::function<void(Reply&&)>;

  BlockArrivals(const Context& context, BlockReceiver& receiver, const BlockSender& sender,
                Ranges& ranges, Replier& replier, Dispatch dispatch, OnReply on_reply);

  // An answer that this rank carries as a hop. It is offered on as soon as it begins to arrive.
  void pull_for_reader(Reply&& reply);
  // The value of a write, of a write that is being staged, or of a page of a copy.
  void pull_carried(Member from, Epoch epoch, Offer&& offer);
  Time tick();

 private:
  using Arrival = BlockReceiver::Arrival;

  void fetch_carried(Member from, Epoch epoch, const BlockHandle& handle,
                     const std::shared_ptr<const Carrier>& carrier, Time deadline,
                     const BlockRoom::Ticket& room);
  BlockRoom::Ticket ask_for_room(Offer& offer);  // As in BlockReceiver::Claim.
  [[nodiscard]] uint64_t room_to_keep();
  [[nodiscard]] bool is_write_here(const Carrier& carrier) const;
  void report_arriving(Member from, const Carrier& carrier) const;
  bool may_carry(const BlockHandle& block);
  void on_carried(Member from, Epoch epoch, Carrier&& carrier, Arrival arrival);

  const Context& context_;
  BlockReceiver& receiver_;
  const BlockSender& sender_;
  Ranges& ranges_;
  Replier& replier_;
  Dispatch dispatch_;
  OnReply on_reply_;
  MemoryAccount::Charge kept_{context_.memory, MemoryAccount::Use::kCached};  // For KeptBlocks.
  Time count_kept_at_;
  absl::btree_map<BlockId, uint32_t> carried_;  // For readers, with their sizes.
};

}  // namespace holdfast::core
