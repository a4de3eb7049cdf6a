#pragma once

#include "node/runtime/connection.h"
#include "node/runtime/process_memory.h"
#include "protocol/transfer/block_receiver.h"

namespace holdfast::core {

// One end's transfers on the connection between a guest and its gateway. Small packets on that
// connection wait only for the pieces that have been pulled.
class GuestLink final : private TransferHost {
 public:
  enum class End : uint8_t { kGuest, kGateway };

  GuestLink(const Reactor& reactor, Connection& connection, End end);
  ~GuestLink() override { connection_.on.room_for = nullptr; }

  BlockHandle offer(const Value& value) { return sender_.offer(peer_, value); }
  // These three are as in BlockSender.
  BlockHandle offer_filling(const Value& value) { return sender_.offer_filling(peer_, value); }
  void on_filled(BlockId id, uint32_t bytes) { sender_.on_filled(id, bytes); }
  void on_abandoned(BlockId id) { sender_.on_abandoned(id, /*may_resume=*/false); }
  // Whether the other end may have all of an offered value.
  [[nodiscard]] bool has_left(BlockId id) const { return sender_.has_left(id); }
  // Returns false, and does nothing, if the handle is none that the other end could have made.
  bool fetch(const BlockHandle& handle, BlockReceiver::Claim claim);
  void decline(const BlockHandle& handle) { send(peer_, Release{handle.block, handle.series, 1}); }
  void review(BlockId id) { receiver_.review(id); }
  // These two are about the pieces of failed calls.
  [[nodiscard]] uint64_t kept_bytes() const { return receiver_.kept_bytes(); }
  void give_up_kept() { receiver_.give_up_kept(); }

  [[nodiscard]] Duration round_trip() const { return std::min(round_trip_, kMostQueueDelay); }
  [[nodiscard]] std::shared_ptr<BaseDelays> make_bases() const override {
    return std::make_shared<BaseDelays>(round_trip_);
  }

  // A guest on its gateway's node copies pieces from the gateway's memory, as sending them would
  // take the gateway nearly as long as receiving them does. If that fails, they are sent after all.
  void ask_to_read(const std::string& node);
  void let_read(bool may_read) { may_read_ = may_read; }
  void on(const PieceAt& located);

  void on(Envelope&& envelope);
  Time tick() { return std::min(receiver_.tick(), sender_.tick()); }

 private:
  [[nodiscard]] Member self() const override { return self_; }
  [[nodiscard]] Time now() const override { return reactor_.now(); }
  void send(Member to, Message&& message) override;

  const Reactor& reactor_;
  Connection& connection_;
  Member self_;
  Member peer_;
  Duration round_trip_;
  Lateness lateness_;
  BlockSender sender_{*this};
  BlockReceiver receiver_{*this, sender_, /*sharers=*/1, lateness_, /*seed=*/1};
  bool may_read_ = false;
  MemoryMark mark_;  // It ends before the sender lets go of its values.
};

}  // namespace holdfast::core
