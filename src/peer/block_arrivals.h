#pragma once

#include <functional>

#include "peer/origin.h"
#include "replication/ranges.h"
#include "transfer/block_receiver.h"

namespace holdfast::core {

// Pulls the block that a message has only offered, and then delivers that message as if it had come
// whole. If the block is lost or too late, it tells whoever waits for it.
class BlockArrivals {
 public:
  using Dispatch = std::function<void(Member from, Envelope&&)>;
  using OnReply = std::function<void(Reply&&)>;

  BlockArrivals(const Context& context, BlockReceiver& receiver, const BlockSender& sender,
                Gathers& gathers, Ranges& ranges, Replier& replier, Origin& origin,
                Dispatch dispatch, OnReply on_reply);

  // The answer to one of this rank's reads.
  void pull_answer(Reply&& reply);
  void gather_answer(Reply&& reply);  // The same, if it is the head of a coded block.
  // An answer that this rank carries as a hop. It is offered on as soon as it begins to arrive.
  void pull_for_reader(Reply&& reply);
  // The value of a write, of a write that is being staged, or of a page of a copy.
  void pull_carried(Member from, Epoch epoch, Offer&& offer);
  Time tick();

 private:
  using Arrival = BlockReceiver::Arrival;
  struct Gathering {
    Reply reply;
    std::shared_ptr<const Gather> gather;
  };

  [[nodiscard]] Time deadline_of_answer(uint64_t number) const;
  [[nodiscard]] Reply ending_of(Gathering&& gathering) const;
  void fetch_carried(Member from, Epoch epoch, const BlockHandle& handle,
                     const std::shared_ptr<const Carrier>& carrier, Time deadline,
                     const BlockRoom::Ticket& room);
  BlockRoom::Ticket ask_for_room(Offer& offer);  // As in BlockReceiver::Claim.
  [[nodiscard]] uint64_t room_to_keep();
  [[nodiscard]] bool is_write_here(const Carrier& carrier) const;
  void report_arriving(const Carrier& carrier) const;
  bool may_carry(const BlockHandle& block);
  void on_carried(Member from, Epoch epoch, Carrier&& carrier, Arrival arrival);

  const Context& context_;
  BlockReceiver& receiver_;
  const BlockSender& sender_;
  Gathers& gathers_;
  Ranges& ranges_;
  Replier& replier_;
  Origin& origin_;
  Dispatch dispatch_;
  OnReply on_reply_;
  MemoryAccount::Charge kept_{context_.memory, MemoryAccount::Use::kCached};  // For KeptBlocks.
  Time count_kept_at_;
  absl::btree_map<BlockId, uint32_t> carried_;  // For readers, with their sizes.
  std::map<uint64_t, Gathering> gatherings_;    // By the number of their call.
};

}  // namespace holdfast::core
