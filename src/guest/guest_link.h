#pragma once

#include "runtime/connection.h"
#include "transfer/block_receiver.h"

namespace holdfast::core {

// One end's transfers on the connection between a guest and its gateway. Small packets on that
// connection wait only for the pieces that have been pulled.
class GuestLink final : private TransferHost {
 public:
  enum class End : uint8_t { kGuest, kGateway };

  GuestLink(const Reactor& reactor, Connection& connection, End end);
  ~GuestLink() override { connection_.on.room_for = nullptr; }

  BlockHandle offer(const Value& value) { return sender_.offer(peer_, value); }
  // Whether the other end may have all of an offered value.
  [[nodiscard]] bool has_left(BlockId id) const { return sender_.has_left(id); }
  // Returns false, and does nothing, if the handle is none that the other end could have made.
  bool fetch(const BlockHandle& handle, BlockReceiver::Claim claim);
  void decline(const BlockHandle& handle) { send(peer_, Release{handle.block, handle.series, 1}); }
  void review(BlockId id) { receiver_.review(id); }

  [[nodiscard]] Duration round_trip() const { return std::min(round_trip_, kMostQueueDelay); }
  [[nodiscard]] std::shared_ptr<BaseDelays> make_bases() const override {
    return std::make_shared<BaseDelays>(round_trip_);
  }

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
};

}  // namespace holdfast::core
