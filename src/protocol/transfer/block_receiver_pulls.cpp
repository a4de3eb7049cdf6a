// Which block the receiver pulls next, and how much of it.
#include <algorithm>

#include "protocol/transfer/block_receiver.h"

namespace holdfast::core {
namespace {

// Several pieces are on their way at once, so the link does not idle between them.
constexpr uint64_t kPiecesPerWindow = 4;
// A larger piece would be out of the cache by the time that it is hashed.
constexpr uint64_t kMostPieceBytes = kCacheStepBytes;
// Two pieces keep a fast path busy for a round trip, and take 0.4 s of one of 10 Mbit/s.
constexpr uint64_t kLeastPathLimit = 2 * kMostPieceBytes + kLargeValueBytes;
// This bounds the work for each piece, however many blocks wait.
constexpr int kMostBlocksCompared = 32;
// Calls have deadlines, so copies get only one pull of so many beside them.
constexpr uint32_t kTurnsPerCopy = 4;

// Pulls that a rank's earlier process never answers say nothing of its next one.
Window::Destination destination_of(Member source) {
  return uint64_t{source.incarnation.value} << 32 | source.rank.value;
}

}  // namespace

BlockReceiver::Block* BlockReceiver::next_block() {
  if (blocks_.empty()) return nullptr;
  if (Block* urgent = best_of(Priority::kUrgent)) return urgent;
  Block* copy = best_of(Priority::kUrgentCopy);
  if (copy == nullptr) copy = best_of(Priority::kCopy);
  if (copy != nullptr && turns_ % kTurnsPerCopy == 0) return copy;
  Block* const under_way = best_of(Priority::kUnderWay);
  Block* const fresh = best_of(Priority::kNew);
  if (fresh == nullptr) return under_way != nullptr ? under_way : copy;
  if (under_way == nullptr) return fresh;
  const bool is_first = std::pair(pulls_out(*fresh), fresh->turn + kHeadStart) <
                        std::pair(pulls_out(*under_way), under_way->turn);
  return is_first ? fresh : under_way;
}

// The oldest in its line, of those whose node has the fewest pulls out.
BlockReceiver::Block* BlockReceiver::best_of(Priority priority) {
  Block* best = nullptr;
  uint32_t fewest = UINT32_MAX;
  int compared = 0;
  for (const auto& [turn, lot, id] : line(priority)) {
    Block& block = blocks_.at(id);
    if (!can_advance(block)) continue;
    if (const uint32_t out = pulls_out(block); out < fewest) {
      best = &block;
      fewest = out;
    }
    if (fewest == 0 || ++compared == kMostBlocksCompared) break;
  }
  return best;
}

// Whether it has a piece to pull, and its window is not known to be full.
bool BlockReceiver::can_advance(const Block& block) const {
  const BlockHandle& handle = block.handle;
  if (block.is_probing || windows_.of(handle.source)->is_full) return false;
  if (block.asked >= handle.ready && !may_pull_early(block)) return false;
  if (window_for(block).is_stuck(destination_of(handle.source))) return false;
  if (!has_room_on_path(block)) return false;
  return block.has_begun || (!awaits_earlier_try(block) && has_room(block));
}

// Whether it has fewer bytes than it would have at an even pace that ends after kHoldUp.
bool BlockReceiver::is_behind(const Block& block) const {
  const std::chrono::duration<double> taken = host_.now() - block.offered - kMostQueueDelay;
  return block.has_begun &&
         (block.is_repeat() || block.pieces.received() < taken / kHoldUp * block.handle.size);
}

// A window gives way to any delay. But that of busy processors, or of an urgent copy's queue, stays
// however small the window is, and a large block would never be in time.
bool BlockReceiver::must_hurry() {
  if (!line(Priority::kUrgent).empty() || !line(Priority::kUrgentCopy).empty()) return true;
  return (windows_.waits_for_processor() || host_.has_urgent_copies()) &&
         std::ranges::any_of(line(Priority::kUnderWay), [&](const auto& place) {
           return is_behind(blocks_.at(std::get<BlockId>(place)));
         });
}

uint32_t BlockReceiver::pulls_out(const Block& block) const {
  const auto found = pulls_out_.find(host_.node_of(block.handle.source).value);
  return found == pulls_out_.end() ? 0 : found->second;
}

// Many coders offer fragments at once. Where links are the limit, a keeper with only four pulls out
// often waits for four busy ones. Smaller pieces cost processor time, and slow small fragments.
uint64_t BlockReceiver::piece_bytes(const Block& block) const {
  const Window& window = window_for(block);
  const bool spreads = block.claims.front().is_scattered &&
                       block.handle.size > 2 * kMostPieceBytes &&
                       window.delay() > 2 * kLeastQueueDelay && !windows_.waits_for_processor();
  return std::clamp<uint64_t>(window.size() / kPiecesPerWindow / (spreads ? 2 : 1),
                              kLargeValueBytes, kMostPieceBytes);
}

PathLimits::Pull BlockReceiver::next_pull(const Block& block) const {
  const BlockHandle& handle = block.handle;
  const bool is_early = block.asked >= handle.ready;
  const uint64_t piece = piece_bytes(block);
  // A short remainder joins this piece.
  const uint32_t rest = (is_early ? handle.size : handle.ready) - block.asked;
  const auto bytes = static_cast<uint32_t>(rest < piece + kLargeValueBytes ? rest : piece);
  return {handle.source, bytes, is_early, host_.now()};
}

// Where all paths are long, a window starts larger, and so may a path.
bool BlockReceiver::has_room_on_path(const Block& block) const {
  const uint64_t least = std::max(kLeastPathLimit, window_for(block).initial());
  return host_.path_to(block.handle.source) == 0 ||
         paths_.allows(next_pull(block), least, host_.now());
}

void BlockReceiver::advance(Block& block) {
  const Time now = host_.now();
  const BlockHandle& handle = block.handle;
  const PathLimits::Pull next = next_pull(block);
  if (const Time room_at =
          next.is_early ? now : window_for(block).room_at(Track::kBulk, next.bytes);
      room_at > now) {
    room_at_ = std::min(room_at_, room_at);
    windows_.of(handle.source)->is_full = true;
    if (windows_.is_shared(handle.source)) first_in_line_ = handle.block;
    return;
  }
  ++turns_;
  if (!is_any_wanted(block.claims)) {
    end(block, Arrival::kTooLate);
  } else if (!block.has_begun) {
    if (!begin(block)) end(block, Arrival::kWhole);
  } else {
    pull(block, next);
  }
}

// Waiting to be told of each piece would add a round trip to every link of a chain. Such pulls say
// nothing of the network's delay, so they are counted apart, up to one more window.
bool BlockReceiver::may_pull_early(const Block& block) const {
  const BlockHandle& handle = block.handle;
  // Do not pull early from a reader that has no bytes yet: the memory that this takes could be what
  // that reader is waiting for.
  return block.asked < handle.size && early_bytes_ < window_for(block).size() &&
         (!handle.is_referral() || handle.ready > 0);
}

void BlockReceiver::pull(Block& block, const PathLimits::Pull& next) {
  const uint32_t bytes = next.bytes;
  const BlockHandle& handle = block.handle;
  const Time now = host_.now();
  block.pulled_since = std::min(block.pulled_since, now);
  Pulled& pulled =
      block.pulls.emplace_back(Pulled{block.asked + bytes, windows_.of(handle.source), next});
  paths_.on_sent(next);
  if (next.is_early) {
    early_bytes_ += bytes;
  } else {
    ++pulls_out_[pulled.node = host_.node_of(handle.source).value];
    pulled.ticket = window_for(block).take({.bulk = bytes}, destination_of(handle.source), now,
                                           host_.path_to(handle.source));
  }
  host_.send(handle.source, Pull{.block = handle.block,
                                 .offset = block.asked,
                                 .bytes = bytes,
                                 .may_be_declined = block.may_be_declined()});
  block.asked = pulled.end;
}

// After its ticket has ended.
void BlockReceiver::forget_pull(const Pulled& pulled) {
  paths_.on_ended(pulled.on_path);
  if (pulled.on_path.is_early) {
    early_bytes_ -= pulled.on_path.bytes;
  } else if (--pulls_out_.at(pulled.node) == 0) {
    pulls_out_.erase(pulled.node);
  }
}

// See PullWindows. A rank that waits for a processor would find healthy senders slow.
void BlockReceiver::test_holder_of_window() {
  if (windows_.waits_for_processor()) return;
  const auto first = first_in_line_ ? blocks_.find(*first_in_line_) : blocks_.end();
  if (first == blocks_.end() || !first->second.has_begun ||
      host_.now() < first->second.began + 2 * kMostQueueDelay || windows_.is_testing()) {
    return;
  }
  const Member suspect = first->second.handle.source;
  for (const Line& each : lines_) {
    for (const auto& [turn, lot, id] : each) {
      Block& block = blocks_.at(id);
      const Member source = block.handle.source;
      if (host_.node_of(source) == host_.node_of(suspect) || !block.pulls.empty() ||
          !windows_.is_shared(source))
        continue;
      probe(block);
      return windows_.on_test_sent(id, suspect);
    }
  }
}

}  // namespace holdfast::core
