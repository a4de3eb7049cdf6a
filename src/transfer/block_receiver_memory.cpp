// The memory of blocks that are arriving, and the pieces that are kept of those that failed.
#include <algorithm>

#include "transfer/block_receiver.h"

namespace holdfast::core {
namespace {

constexpr int kMostUnfinishedAnswers = 2;
// Of other values, unless there is only one. They are kept for long, as their writer may be held
// back or cut off.
constexpr uint64_t kMostUnfinishedBytes = uint64_t{16} << 20;
constexpr Duration kUnfinishedLife = kExpectedBack;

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
  block.progress = resume(block.handle);
  block.asked = block.progress.received;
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
  if (block.progress.hash != nullptr) return true;
  const BlockHandle& handle = block.handle;
  Value value = Value::or_refused(
      handle.size, [&] { return Value::uninitialized(handle.size, handle.checksum, handle.kept); });
  if (value.is_refused()) return false;
  if (handle.digest != 0) value.set_digest(handle.digest);
  block.progress = {std::move(value), std::make_unique<RunningHash>()};
  return true;
}

bool BlockReceiver::start_filling(Block& block) {
  if (!allocate(block)) return false;
  block.is_filling = true;
  const BlockId id = block.handle.block;
  sender_.on_filling(id, block.progress.value);
  if (block.progress.received > 0) sender_.on_filled(id, block.progress.received);
  for (const Claim& claim : block.claims) claim.on_arrival(block.progress.value, Arrival::kBegun);
  return true;
}

// Where there are too many, the answer that is oldest goes, or the other value that has got least
// far. So one of several writers that keep trying gets through, and then the next.
void BlockReceiver::keep_pieces(Block& block, bool is_answer) {
  unfinished_.push_back({block.handle.block, is_answer, std::move(block.progress),
                         host_.now() + (is_answer ? kResumeWithin : kUnfinishedLife)});
  if (std::ranges::count(unfinished_, true, &Unfinished::is_answer) > kMostUnfinishedAnswers) {
    unfinished_.erase(std::ranges::find(unfinished_, true, &Unfinished::is_answer));
  }
  uint64_t bytes = 0;
  for (const Unfinished& each : unfinished_) {
    bytes += each.is_answer ? 0 : each.progress.value.size();
  }
  while (bytes > kMostUnfinishedBytes &&
         std::ranges::count(unfinished_, false, &Unfinished::is_answer) > 1) {
    const auto least = std::ranges::min_element(unfinished_, {}, [](const Unfinished& each) {
      return std::pair(each.is_answer, each.progress.received);
    });
    bytes -= least->progress.value.size();
    unfinished_.erase(least);
  }
}

// A put that is repeated has a new name, so that its pieces can never complete the earlier write.
BlockReceiver::Progress BlockReceiver::resume(const BlockHandle& handle) {
  const auto found = std::ranges::find_if(unfinished_, [&](const Unfinished& each) {
    const Value& value = each.progress.value;
    return value.size() == handle.size &&
           (each.id == handle.block || (handle.digest != 0 && value.digest() == handle.digest));
  });
  if (found == unfinished_.end()) return {};
  host_.count("block_resumed");
  Progress progress = std::move(found->progress);
  unfinished_.erase(found);
  return progress;
}

}  // namespace holdfast::core
