#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "base/checksum.h"
#include "flow/window.h"
#include "transfer/block_sender.h"

namespace holdfast::core {

// Pulls the values that this rank is offered, under one window for all their senders. The earliest
// deadline goes first, so that some finish in time when not all can. Calls and repair take turns.
class BlockReceiver {
 public:
  enum class Arrival : uint8_t {
    kBegun,    // The value is still filling, and good only for sending on. Another arrival follows.
    kWhole,    // Or refused, if there was no memory for it.
    kTooLate,  // The value is refused in these two.
    kLost,
  };

  class Consumer {
   public:
    virtual ~Consumer() = default;
    // After this, the message is of no use: kNever, or Time::min() if it is of none already.
    [[nodiscard]] virtual Time wanted_until(const Carrier& carrier) const = 0;
    virtual void on_arrival(Member from, Epoch epoch, Carrier&& carrier, Arrival arrival) = 0;
  };

  BlockReceiver(const Context& context, BlockSender& sender, Consumer& consumer)
      : context_(context),
        sender_(sender),
        consumer_(consumer),
        window_(context.ranks_per_node(), /*crossings=*/2, context.lateness, context.now) {}

  void on(Member from, Epoch epoch, Offer&& offer);
  void on(Member from, const Ready& ready);
  void on(Member from, const Piece& piece);
  // Where the piece's bytes belong, so that a driver can receive them in place; else no bytes.
  [[nodiscard]] Value room_for(Member from, const Piece& piece) const;
  void on_view(const ViewNews& news);
  void on_link_lost(Member peer);
  Time tick();

 private:
  struct Held {
    Member from;
    Epoch epoch;
    Carrier carrier;
  };
  struct Block {
    Offer offer;  // The first, without its message.
    std::vector<Held> messages;
    Member source;
    uint32_t offers = 0;  // From the source.
    uint32_t lot = 0;
    Time offered;
    Time began;  // To arrive.
    Time deadline;
    Time heard;
    Value value;  // From the first pull on.
    std::unique_ptr<RunningHash> hash;
    uint32_t asked = 0;
    uint32_t received = 0;
    absl::InlinedVector<std::pair<uint32_t, Window::Ticket>, 4> pulls;  // By where they end.

    [[nodiscard]] bool has_begun() const { return value.size() > 0; }
  };
  // Blocks of one deadline go in random order, or all receivers would turn to one sender first.
  using Line = absl::btree_set<std::tuple<Time, uint32_t, BlockId>>;
  enum class Turn : uint8_t { kMoved, kNothingToPull, kNoRoom };

  [[nodiscard]] Line& line_of(const Block& block) {
    return block.deadline == kNever ? copies_ : calls_;
  }
  [[nodiscard]] static Line::value_type place_of(const Block& block);
  [[nodiscard]] bool is_wanted(const Block& block) const;
  void take_up(Block& block, Member from, const Offer& offer);
  Turn pull_next(const Line& line);
  [[nodiscard]] bool has_time(const Block& block) const;
  bool begin(Block& block);
  void announce(const Block& block, const Held& held);
  void rewind(Block& block);
  void end(Block& block, Arrival arrival);
  void sweep();

  const Context& context_;
  BlockSender& sender_;
  Consumer& consumer_;
  Window window_;
  std::map<BlockId, Block> blocks_;
  Line calls_;
  Line copies_;  // And all else that has no deadline.
  bool copies_turn_ = false;
  size_t filling_bytes_ = 0;
  double microseconds_per_byte_ = 0;  // Of recent blocks.
  Time room_at_ = kNever;
  Time sweep_at_ = kNever;
};

}  // namespace holdfast::core
