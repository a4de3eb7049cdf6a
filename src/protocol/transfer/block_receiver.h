#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <functional>
#include <map>
#include <random>

#include "protocol/flow/window.h"
#include "protocol/transfer/block_sender.h"
#include "protocol/transfer/kept_blocks.h"
#include "protocol/transfer/path_limits.h"
#include "protocol/transfer/pull_windows.h"

namespace holdfast::core {

// Pulls the values that this process is offered, under a window that their senders share. It
// spreads the window over the senders' nodes, so that its own link does not idle while one of
// theirs is busy. Of one node's blocks the oldest goes first, and those under way have a head
// start.
//
// It makes no forecast. A block is tried, and cancelled when its time is up. If its call is
// repeated, it keeps its pieces and its place in the line.
class BlockReceiver {
 public:
  enum class Arrival : uint8_t {
    kBegun,    // The value is still filling, and good only for sending on. Another arrival follows.
    kWhole,    // Or refused, if there was no memory for it.
    kTooLate,  // The value is refused in these three.
    kLost,
    kDeclined,
  };

  // Urgent blocks go first. The two kinds of copy take turns with the two before them.
  enum class Priority : uint8_t {
    kUrgent,    // A range's log waits for it.
    kUnderWay,  // It has begun to move, here or further up its chain, or others wait for it here.
    kNew,
    kUrgentCopy,  // Its range has rows below the floor.
    kCopy,
  };

  // One use for a value.
  struct Claim {
    Priority priority = Priority::kNew;
    Time deadline = kNever;
    bool may_resume = false;       // If it fails, it is likely to be made again.
    bool is_write = false;         // It can still be cancelled once all of its value is here.
    bool is_scattered = false;     // Its source serves many receivers at once.
    bool may_be_declined = false;  // As in Pull.
    std::function<bool()> is_wanted;
    // Whether it may begin, if its owner bounds its memory. Otherwise the receiver does.
    std::function<bool()> has_room;
    std::function<void(const Value&, Arrival)> on_arrival;
    std::function<void()> on_slow;  // If it is set, it is called once the block has taken a while.
    std::function<Value()> place;   // If it is set, it may give a slice for the bytes to go into.
    // If it is set, it is called after each piece, with the filling value and its bytes so far.
    std::function<void(const Value&, uint32_t)> on_progress;
  };

  // `sharers` processes use this one's port, itself included.
  BlockReceiver(TransferHost& host, BlockSender& sender, uint32_t sharers, const Lateness& lateness,
                uint64_t seed)
      : host_(host), sender_(sender), windows_(host, sharers, lateness), random_(seed) {}

  void set_room_to_keep(std::function<uint64_t()> room) { kept_.set_room(std::move(room)); }
  [[nodiscard]] uint64_t kept_bytes() const { return kept_.bytes(); }
  void give_up_kept() { kept_.give_up(); }

  void fetch(const BlockHandle& handle, Claim claim);
  // Whether some of that value is here or on its way, also from an earlier try.
  [[nodiscard]] bool has_part_of(const BlockHandle& handle);
  // Ends the block if none of its claims is wanted any more.
  void review(BlockId id);
  // For how long the block's source has owed a piece. Nothing if it owes none.
  [[nodiscard]] std::optional<Duration> awaited_for(BlockId id) const;
  // How long pieces have lately taken, from sources that are as far away and are not slow.
  [[nodiscard]] Duration usual_wait(Member source) const {
    return windows_.of_peers(source)->window.delay();
  }

  void on(Member from, const Ready& ready);
  void on(Member from, const Piece& piece);
  // Where the piece's bytes belong, so that a driver can receive them in place; else no bytes.
  [[nodiscard]] Value room_for(Member from, const Piece& piece);
  void on_down(absl::FunctionRef<bool(Member)> is_down);
  void on_link_lost(Member peer);
  Time tick();

 private:
  // The memory of values that have begun to arrive. The largest does not keep all others waiting.
  static constexpr size_t kMostFillingBytes = 2 * kMaxValueBytes;
  // Blocks that are under way pass new ones that are up to so much older, as a queue costs least
  // before any bytes have moved. Without a limit, a busy rank would never begin its own blocks: it
  // always has some under way for other primaries.
  static constexpr Duration kHeadStart = milliseconds(250);

  struct Pulled {
    uint32_t end = 0;
    PullWindows::Ptr window;
    PathLimits::Pull on_path;
    Window::Ticket ticket = Window::kNoTicket;  // An early pull has none.
    uint32_t node = 0;
  };
  struct Block {
    BlockHandle handle;
    std::vector<Claim> claims;
    Priority priority = Priority::kNew;
    uint32_t offers = 0;  // From the source.
    uint32_t lot = 0;
    Time offered;
    Time due;   // Its deadline, or that of an ordinary call of its age if that is sooner.
    Time turn;  // When its first try was due.
    Time deadline;
    Time heard;
    Time probed = Time::min();
    bool is_probing = false;  // The answer to that is expected.
    PartialValue pieces;
    uint32_t asked = 0;
    Time pulled_since = kNever;  // With no word from the source, even if the link has broken.
    absl::InlinedVector<Pulled, 4> pulls;
    // Of a referral: when its rate was last judged, and what had arrived by then.
    Time judged;
    uint32_t judged_bytes = 0;
    bool has_begun = false;
    Time began;
    bool is_filling = false;             // It has its memory, and its claims have been told.
    std::optional<BlockId> earlier_try;  // If that was still receiving pieces at the offer.

    [[nodiscard]] bool is_repeat() const { return turn < due; }
    [[nodiscard]] bool may_be_declined() const {
      return pieces.received() == 0 && std::ranges::all_of(claims, &Claim::may_be_declined);
    }
  };
  // Blocks of one turn go in random order, or all receivers would turn to one sender first.
  using Line = absl::btree_set<std::tuple<Time, uint32_t, BlockId>>;

  [[nodiscard]] Line& line(Priority priority) { return lines_[static_cast<size_t>(priority)]; }
  [[nodiscard]] Window& window_for(const Block& block) const {
    return windows_.of(block.handle.source)->window;
  }
  static bool is_any_wanted(const std::vector<Claim>& claims);
  void enter(const Block& block);
  void leave(const Block& block);
  void promote(Block& block);
  void take_up(Block& block, const BlockHandle& handle);
  void change_source(Block& block, Member source);
  void judge_referral(Block& block);
  void on_second_place(Member from, const Ready& ready);
  Block* next_block();
  Block* best_of(Priority priority);
  [[nodiscard]] bool can_advance(const Block& block) const;
  [[nodiscard]] bool is_behind(const Block& block) const;
  [[nodiscard]] bool must_hurry();
  [[nodiscard]] uint32_t pulls_out(const Block& block) const;  // To its source's node.
  [[nodiscard]] bool has_room(const Block& block) const;
  [[nodiscard]] uint64_t piece_bytes(const Block& block) const;
  [[nodiscard]] PathLimits::Pull next_pull(const Block& block) const;
  [[nodiscard]] bool has_room_on_path(const Block& block) const;
  void advance(Block& block);
  [[nodiscard]] bool may_pull_early(const Block& block) const;
  void pull(Block& block, const PathLimits::Pull& next);
  void forget_pull(const Pulled& pulled);
  void drop_pulls(Block& block);
  bool begin(Block& block);
  static bool allocate(Block& block);
  bool start_filling(Block& block);
  void look_for_earlier_try(Block& block);
  [[nodiscard]] bool awaits_earlier_try(const Block& block) const;
  void resume_blocks();
  void keep_pieces(Block& block, Arrival arrival);
  void rewind(Block& block);
  void probe(Block& block);
  void end(Block& block, Arrival arrival);
  [[nodiscard]] bool is_cut_off(const Block& block) const;
  void sweep();
  void test_holder_of_window();

  TransferHost& host_;
  BlockSender& sender_;
  PullWindows windows_;
  PathLimits paths_;
  std::optional<BlockId> first_in_line_;  // For the shared window, if that was full.
  std::minstd_rand random_;
  std::map<BlockId, Block> blocks_;
  std::array<Line, 5> lines_;  // By priority.
  absl::btree_set<std::pair<Time, BlockId>> deadlines_;
  KeptBlocks kept_{host_};
  absl::btree_set<BlockId> resumable_;  // They have yet to begin, and have pieces to go on from.
  uint32_t turns_ = 0;
  // The values that have begun, and whose memory no owner bounds, with their sources and sizes.
  std::map<BlockId, std::pair<Member, uint32_t>> filling_;
  uint64_t early_bytes_ = 0;
  absl::flat_hash_map<uint32_t, uint32_t> pulls_out_;  // By node, without the early ones.
  Time room_at_ = kNever;
  Time sweep_at_ = kNever;
};

}  // namespace holdfast::core
