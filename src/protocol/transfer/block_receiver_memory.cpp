// The memory of blocks that are arriving, and how they go on from earlier tries.
#include <algorithm>

#include "protocol/transfer/block_receiver.h"

namespace holdfast::core {
namespace {

bool is_given_room(const BlockReceiver::Claim& claim) { return claim.has_room && claim.has_room(); }

}  // namespace

// One source gets half of the memory at most, as it may be slow.
bool BlockReceiver::has_room(const Block& block) const {
  if (std::ranges::any_of(block.claims, is_given_room)) return true;
  if (std::ranges::all_of(block.claims, [](const Claim& claim) { return bool(claim.has_room); })) {
    return false;
  }
  uint64_t all = block.handle.size;
  uint64_t of_source = 0;
  for (const auto& [id, filling] : filling_) {
    all += filling.second;
    if (filling.first == block.handle.source) of_source += filling.second;
  }
  return all <= kMostFillingBytes &&
         (of_source == 0 || of_source + block.handle.size <= kMostFillingBytes / 2);
}

// These three return false if there is no memory for the block.
bool BlockReceiver::begin(Block& block) {
  block.has_begun = true;
  block.pieces = kept_.take(block.handle);
  resumable_.erase(block.handle.block);
  block.asked = block.pieces.received();
  block.began = host_.now();
  if (std::ranges::none_of(block.claims, is_given_room)) {
    filling_[block.handle.block] = {block.handle.source, block.handle.size};
  }
  promote(block);
  // A write is passed on from now. An answer gets its memory only when its first piece comes, as
  // that is then likely to be what the caller has just freed, and still in the cache.
  const bool is_answer = std::ranges::all_of(block.claims, &Claim::may_resume);
  return (is_answer && block.asked == 0) || start_filling(block);
}

bool BlockReceiver::allocate(Block& block) {
  if (block.pieces.value().size() > 0) return true;
  const Claim& claim = block.claims.front();
  return block.pieces.allocate(block.handle, claim.place ? claim.place() : Value{});
}

bool BlockReceiver::start_filling(Block& block) {
  if (!allocate(block)) return false;
  block.is_filling = true;
  const BlockId id = block.handle.block;
  sender_.on_filling(id, block.pieces.value());
  if (block.pieces.received() > 0) sender_.on_filled(id, block.pieces.received());
  for (const Claim& claim : block.claims) claim.on_arrival(block.pieces.value(), Arrival::kBegun);
  return true;
}

// Call it before the block enters its line.
void BlockReceiver::look_for_earlier_try(Block& block) {
  block.earlier_try = kept_.find_awaiting(block.handle);
  for (const auto& [deadline, id] : deadlines_) {
    if (deadline > host_.now() + kHoldUp) break;
    const Block& other = blocks_.at(id);
    if (!other.has_begun || !kept_.may_repeat(block.handle, other.handle, deadline)) continue;
    block.earlier_try = id;
    block.turn = std::min(block.turn, other.turn);
  }
  const KeptBlocks::Try* kept = kept_.find(block.handle);
  if (kept != nullptr) block.turn = std::min(block.turn, kept->turn);
  if (block.earlier_try || (kept != nullptr && kept->pieces.received() > 0)) {
    resumable_.insert(block.handle.block);
  }
}

bool BlockReceiver::has_part_of(const BlockHandle& handle) {
  const auto is_arriving = [&](const auto& each) {
    const Block& block = blocks_.at(each.second);
    return block.has_begun && kept_.may_repeat(handle, block.handle, each.first);
  };
  const KeptBlocks::Try* kept = kept_.find(handle);
  if (kept != nullptr && kept->pieces.received() > 0) return true;
  return blocks_.contains(handle.block) ||
         std::any_of(deadlines_.begin(), deadlines_.upper_bound({host_.now() + kHoldUp, {}}),
                     is_arriving);
}

bool BlockReceiver::awaits_earlier_try(const Block& block) const {
  if (!block.earlier_try) return false;
  const BlockId id = *block.earlier_try;
  return kept_.awaits_pieces(id) || (id != block.handle.block && blocks_.contains(id));
}

// They do not wait for room in a window, as the next in their chain may lack what this rank has.
void BlockReceiver::resume_blocks() {
  for (const BlockId id : std::vector(resumable_.begin(), resumable_.end())) {
    if (!resumable_.contains(id)) continue;
    Block& block = blocks_.at(id);
    if (awaits_earlier_try(block) || !has_room(block)) continue;
    if (!is_any_wanted(block.claims)) {
      end(block, Arrival::kTooLate);
    } else if (!begin(block)) {
      end(block, Arrival::kWhole);
    } else if (block.asked + 1 == block.handle.size && !block.handle.is_referral()) {
      pull(block, next_pull(block));
    }
  }
}

void BlockReceiver::keep_pieces(Block& block, Arrival arrival) {
  const bool is_whole = block.pieces.is_whole();
  const bool is_answer = std::ranges::any_of(block.claims, &Claim::may_resume);
  KeptBlocks::Try ended{
      .handle = block.handle,
      .is_answer = is_answer,
      .turn = block.turn,
      .deadline = block.deadline,
      .worth_keeping_from = is_answer || block.is_repeat()
                                ? block.offered
                                : std::min(block.offered + kHoldUp, block.deadline - kHoldUp),
      .pieces = std::move(block.pieces)};
  if (arrival != Arrival::kWhole) {
    kept_.keep(std::move(ended));
    if (arrival == Arrival::kTooLate && !block.pulls.empty()) kept_.await_pieces(block.handle);
  } else if (is_whole && std::ranges::any_of(block.claims, &Claim::is_write)) {
    kept_.watch(std::move(ended));
  }
}

}  // namespace holdfast::core
