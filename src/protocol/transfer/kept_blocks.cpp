#include "protocol/transfer/kept_blocks.h"

#include <algorithm>

#include "protocol/flow/memory_account.h"

namespace holdfast::core {
namespace {

// These may be kept however full the store is: so many bytes of writes or else one, and two
// answers.
constexpr uint64_t kKeptBytesInAnyCase = MemoryAccount::kLeastCachedBytes;
constexpr size_t kKeptAnswersInAnyCase = 2;
constexpr size_t kMostKeptOfAKind = 4096;
// Writes are kept for long, as their caller may be held back or cut off.
constexpr Duration kKeptWriteLife = kExpectedBack;
// A review visits every entry, so a busy rank makes one only so often.
constexpr Duration kKeptReviewPeriod = milliseconds(10);

}  // namespace

KeptBlocks::Key KeptBlocks::key_of(const BlockHandle& handle) {
  return {handle.size, handle.checksum, handle.digest,
          handle.digest == 0 ? handle.block : BlockId{}};
}

bool KeptBlocks::may_repeat(const BlockHandle& offer, const BlockHandle& earlier,
                            Time deadline) const {
  return key_of(offer) == key_of(earlier) &&
         offer.block.first_sender == earlier.block.first_sender &&
         host_.now() + kHoldUp >= deadline;
}

// A try that got no bytes still keeps its turn, or younger blocks could pass it for ever.
void KeptBlocks::keep(Try&& failed) {
  const Time now = host_.now();
  if (now < failed.worth_keeping_from) return;
  const Time until = now + (failed.is_answer ? kResumeWithin : kKeptWriteLife);
  if (failed.pieces.value().size() == 0) {
    if (failed.handle.digest == 0) return;
    if (const auto earlier = furthest(failed.handle); earlier != entries_.end()) {
      earlier->second.kept_until = std::max(earlier->second.kept_until, until);
      return;
    }
  }
  const Key key = key_of(failed.handle);
  entries_.emplace(key, Entry{std::move(failed), until});
  review_at_ = now;
}

void KeptBlocks::await_pieces(const BlockHandle& handle) {
  if (!entries_.contains(key_of(handle))) return;
  awaited_[handle.block] = {handle, host_.now() + kHoldUp};
  host_.send(handle.source, Pull{handle.block});  // Its answer follows the last piece.
}

void KeptBlocks::on(Member from, const Piece& piece) {
  const auto awaited = awaited_.find(piece.block);
  if (awaited == awaited_.end() || awaited->second.handle.source != from) return;
  const auto [first, last] = entries_.equal_range(key_of(awaited->second.handle));
  const auto entry = std::find_if(
      first, last, [&](const auto& each) { return each.second.handle.block == piece.block; });
  if (entry == last) return;
  PartialValue& pieces = entry->second.pieces;
  if (!pieces.is_continued_by(piece) || piece.bytes.is_refused()) return;
  host_.count("late_piece_kept");
  pieces.add(piece);
  if (!pieces.is_whole()) return;
  pieces = pieces.is_intact() ? PartialValue::all_but_last_byte(pieces.value()) : PartialValue();
}

void KeptBlocks::on_last_piece(Member from, BlockId id) {
  const auto awaited = awaited_.find(id);
  if (awaited != awaited_.end() && awaited->second.handle.source == from) awaited_.erase(awaited);
}

std::optional<BlockId> KeptBlocks::find_awaiting(const BlockHandle& handle) const {
  for (const auto& [id, awaited] : awaited_) {
    if (may_repeat(handle, awaited.handle, host_.now())) return id;
  }
  return std::nullopt;
}

void KeptBlocks::watch(Try&& arrived) {
  if (arrived.pieces.value().digest() == 0) return;
  arrived.pieces = PartialValue::all_but_last_byte(arrived.pieces.value());
  watched_.push_back({std::move(arrived), host_.now() + kKeptWriteLife});
}

// A follower may be offered the repeat before it hears that the first write was cancelled.
void KeptBlocks::review_watched(const BlockHandle* offer) {
  for (size_t index = watched_.size(); index-- > 0;) {
    Entry& entry = watched_[index];
    const Value& value = entry.pieces.value();
    if (!value.was_stored() && host_.now() < entry.kept_until) {
      const bool is_repeated = offer != nullptr && may_repeat(*offer, entry.handle, entry.deadline);
      if (value.is_shared() && !is_repeated) continue;
      keep(std::move(entry));
    }
    watched_.erase(watched_.begin() + static_cast<ptrdiff_t>(index));
  }
}

KeptBlocks::Entries::iterator KeptBlocks::furthest(const BlockHandle& handle) {
  const auto [first, last] = entries_.equal_range(key_of(handle));
  const auto found = std::ranges::max_element(
      first, last, {}, [](const auto& each) { return each.second.pieces.received(); });
  return found == last ? entries_.end() : found;
}

const KeptBlocks::Try* KeptBlocks::find(const BlockHandle& handle) {
  review_watched(&handle);
  const auto found = furthest(handle);
  return found == entries_.end() ? nullptr : &found->second;
}

PartialValue KeptBlocks::take(const BlockHandle& handle) {
  if (find(handle) == nullptr) return {};
  PartialValue pieces = std::move(entries_.extract(furthest(handle)).mapped().pieces);
  if (pieces.received() > 0) host_.count("block_resumed");
  return pieces;
}

// Those that have got least far go first. So one of several callers that keep trying gets through,
// and then the next. Returns the bytes that stay.
uint64_t KeptBlocks::trim(bool answers, uint64_t limit, size_t least_count) {
  std::vector<Entries::iterator> alike;
  uint64_t bytes = 0;
  for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
    if (entry->second.is_answer != answers) continue;
    alike.push_back(entry);
    bytes += entry->second.pieces.value().size();
  }
  if (bytes <= limit && alike.size() <= kMostKeptOfAKind) return bytes;
  std::ranges::stable_sort(alike, std::greater(), [](Entries::iterator entry) {
    return std::pair(entry->second.pieces.received(), entry->second.kept_until);
  });
  for (; alike.size() > kMostKeptOfAKind; alike.pop_back()) {
    bytes -= entries_.extract(alike.back()).mapped().pieces.value().size();
  }
  for (; bytes > limit && alike.size() > least_count; alike.pop_back()) {
    bytes -= std::exchange(alike.back()->second.pieces, {}).value().size();
  }
  return bytes;
}

void KeptBlocks::trim() {
  const uint64_t room = room_();
  const uint64_t of_writes = trim(/*answers=*/false, kKeptBytesInAnyCase + room, 1);
  trim(/*answers=*/true, room - std::min(room, of_writes), kKeptAnswersInAnyCase);
}

uint64_t KeptBlocks::bytes() const {
  uint64_t all = 0;
  for (const auto& [key, entry] : entries_) all += entry.pieces.value().size();
  return all;
}

Time KeptBlocks::tick() {
  if (entries_.empty() && watched_.empty() && awaited_.empty()) return kNever;
  const Time now = host_.now();
  if (now >= review_at_) {
    review_watched();
    std::erase_if(entries_, [&](const auto& each) { return now >= each.second.kept_until; });
    if (!entries_.empty()) trim();
    review_at_ = now + kKeptReviewPeriod;
  }
  std::erase_if(awaited_, [&](const auto& each) { return now >= each.second.until; });
  Time next = review_at_ + kHoldUp;
  for (const auto& [id, awaited] : awaited_) next = std::min(next, awaited.until);
  return next;
}

}  // namespace holdfast::core
