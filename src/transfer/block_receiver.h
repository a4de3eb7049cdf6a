#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <functional>
#include <map>
#include <random>

#include "base/checksum.h"
#include "flow/triage.h"
#include "flow/window.h"
#include "transfer/block_sender.h"

namespace holdfast::core {

// Pulls the values that this process is offered, under one window for all their senders. The
// oldest goes first, and those that are under way have a head start.
//
// It makes no forecast. A block is tried, and cancelled when its time is up. Only after that has
// happened, and for a moment after, do blocks that are under way go before all others, and
// are those that have waited long turned away.
class BlockReceiver {
 public:
  enum class Arrival : uint8_t {
    kBegun,    // The value is still filling, and good only for sending on. Another arrival follows.
    kWhole,    // Or refused, if there was no memory for it.
    kTooLate,  // The value is refused in these two.
    kLost,
  };

  // Urgent blocks go first. Copies take turns with the two kinds before them.
  enum class Priority : uint8_t {
    kUrgent,    // A range cannot serve without it.
    kUnderWay,  // It has begun to move, here or further up its chain, or others wait for it here.
    kNew,
    kCopy,
  };

  // One use for a value.
  struct Claim {
    Priority priority = Priority::kNew;
    Time deadline = kNever;
    bool may_resume = false;  // If it fails, it is likely to be made again.
    std::function<bool()> is_wanted;
    std::function<void(const Value&, Arrival)> on_arrival;
  };

  // `sharers` processes use this one's port, itself included.
  BlockReceiver(TransferHost& host, BlockSender& sender, uint32_t sharers, const Lateness& lateness,
                uint64_t seed)
      : host_(host),
        sender_(sender),
        window_(sharers, /*crossings=*/2, lateness, host.now(), host.make_bases()),
        near_window_(window_),
        random_(seed) {}

  void fetch(const BlockHandle& handle, Claim claim);
  // Ends the block if none of its claims is wanted any more.
  void review(BlockId id);

  void on(Member from, const Ready& ready);
  void on(Member from, const Piece& piece);
  // Where the piece's bytes belong, so that a driver can receive them in place; else no bytes.
  [[nodiscard]] Value room_for(Member from, const Piece& piece);
  void on_down(absl::FunctionRef<bool(Member)> is_down);
  void on_link_lost(Member peer);
  Time tick();

 private:
  // The pieces that have arrived.
  struct Progress {
    Value value;
    std::unique_ptr<RunningHash> hash;
    uint32_t received = 0;
  };
  struct Pulled {
    uint32_t end = 0;
    Window::Ticket ticket = Window::kNoTicket;
    uint32_t early_bytes = 0;  // In place of a ticket, if the source did not have them yet.
  };
  struct Block {
    BlockHandle handle;
    std::vector<Claim> claims;
    Priority priority = Priority::kNew;
    uint32_t offers = 0;  // From the source.
    uint32_t lot = 0;
    Time turn;  // Its deadline, or that of an ordinary call of its age if that is sooner.
    Time deadline;
    Time heard;
    Time probed = Time::min();
    Progress progress;
    uint32_t asked = 0;
    bool is_near = false;  // As of its first pull that is out.
    absl::InlinedVector<Pulled, 4> pulls;
    bool has_begun = false;
    bool is_filling = false;  // It has its memory, and its claims have been told.
  };
  struct Unfinished {
    BlockId id;
    Progress progress;
    Time kept_until;
  };
  // Blocks of one turn go in random order, or all receivers would turn to one sender first.
  using Line = absl::btree_set<std::tuple<Time, uint32_t, BlockId>>;

  [[nodiscard]] Line& line(Priority priority) { return lines_[static_cast<size_t>(priority)]; }
  [[nodiscard]] Window& window_for(const Block& block) {
    return block.is_near ? near_window_ : window_;
  }
  void enter(const Block& block);
  void leave(const Block& block);
  void promote(Block& block);
  void take_up(Block& block, const BlockHandle& handle);
  Block* next_block();
  Block* first_of(Priority priority);
  bool advance(Block& block);
  [[nodiscard]] bool may_pull_early(const Block& block) const;
  void pull(Block& block, uint32_t bytes);
  void drop_pulls(Block& block);
  [[nodiscard]] bool gives_way(const Block& block);
  bool begin(Block& block);
  static bool allocate(Block& block);
  bool start_filling(Block& block);
  Progress resume(const BlockHandle& handle);
  void rewind(Block& block);
  void end(Block& block, Arrival arrival);
  void sweep();

  TransferHost& host_;
  BlockSender& sender_;
  Window window_;
  Window near_window_;  // For senders on this node, whose speed says nothing of its port.
  std::minstd_rand random_;
  std::map<BlockId, Block> blocks_;
  std::array<Line, 4> lines_;  // By priority.
  absl::btree_set<std::pair<Time, BlockId>> deadlines_;
  std::deque<Unfinished> unfinished_;  // Oldest first.
  bool copies_turn_ = false;
  Triage triage_;
  size_t filling_bytes_ = 0;
  uint64_t early_bytes_ = 0;
  Time room_at_ = kNever;
  Time sweep_at_ = kNever;
};

}  // namespace holdfast::core
