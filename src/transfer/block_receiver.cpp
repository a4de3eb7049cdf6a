#include "transfer/block_receiver.h"

#include <algorithm>

namespace holdfast::core {
namespace {

// Several pieces are on their way at once, so the link does not idle between them.
constexpr uint64_t kPiecesPerWindow = 4;
// A larger piece would be out of the cache by the time that it is hashed.
constexpr uint64_t kMostPieceBytes = kCacheStepBytes;
// The memory of values that have begun to arrive. The largest does not keep all others waiting.
constexpr size_t kMostFillingBytes = 2 * kMaxValueBytes;
constexpr int kMostUnfinishedAnswers = 2;
// Of other values, unless there is only one. They are kept for long, as their writer may be held
// back or cut off.
constexpr uint64_t kMostUnfinishedBytes = uint64_t{16} << 20;
constexpr Duration kUnfinishedLife = kExpectedBack;
// Blocks that are under way pass new ones that are up to so much older, as a queue costs least
// before any bytes have moved. Without a limit, a busy rank would never begin its own blocks: it
// always has some under way for other primaries.
constexpr Duration kHeadStart = milliseconds(250);
// A reader that was referred has another source to turn to, so it asks and gives up sooner.
constexpr Duration kReferralSilence = kResendBackstop / 6;

bool is_any_wanted(const std::vector<BlockReceiver::Claim>& claims) {
  return std::ranges::any_of(claims, [](const auto& claim) { return claim.is_wanted(); });
}

// Pulls that a rank's earlier process never answers say nothing of its next one.
Window::Destination destination_of(Member source) {
  return uint64_t{source.incarnation.value} << 32 | source.rank.value;
}

bool is_granted(const BlockReceiver::Claim& claim) { return claim.has_room && claim.has_room(); }

bool matches(const BlockHandle& handle, uint64_t hash) {
  return static_cast<uint32_t>(hash) == handle.checksum &&
         (handle.digest == 0 || hash == handle.digest);
}

}  // namespace

void BlockReceiver::enter(const Block& block) {
  line(block.priority).emplace(block.turn, block.lot, block.handle.block);
  if (block.deadline != kNever) deadlines_.emplace(block.deadline, block.handle.block);
}

void BlockReceiver::leave(const Block& block) {
  line(block.priority).erase({block.turn, block.lot, block.handle.block});
  deadlines_.erase({block.deadline, block.handle.block});
}

void BlockReceiver::promote(Block& block) {
  if (block.priority != Priority::kNew) return;
  leave(block);
  block.priority = Priority::kUnderWay;
  enter(block);
}

void BlockReceiver::fetch(const BlockHandle& handle, Claim claim) {
  if (handle.size == 0 || handle.size > kMostFillingBytes ||
      std::max(handle.kept, handle.ready) > handle.size) {
    return;
  }
  const BlockId id = handle.block;
  if (const Value own = sender_.find_whole(id); own.size() > 0) {
    host_.count("block_was_here");
    if (!handle.is_referral) host_.send(handle.source, Release{id, handle.series, 1});
    claim.on_arrival(own, Arrival::kBegun);
    return claim.on_arrival(own, Arrival::kWhole);
  }
  const Time now = host_.now();
  const auto [entry, is_new] = blocks_.try_emplace(id);
  Block& block = entry->second;
  if (is_new) {
    block = {.handle = handle,
             .priority = claim.priority,
             .offers = handle.is_referral ? 0U : 1U,
             .lot = static_cast<uint32_t>(random_()),
             .turn = std::min(claim.deadline, now + kCallDeadline),
             .deadline = claim.deadline,
             .heard = now,
             .judged = now};
    sender_.on_expected(id);
    if (handle.is_referral) host_.send(handle.source, Pull{id});
  } else {
    host_.count("block_offered_again");
    leave(block);
    block.deadline = std::max(block.deadline, claim.deadline);
    block.priority = std::min(block.priority, claim.priority);
    take_up(block, handle);
  }
  enter(block);
  block.claims.push_back(std::move(claim));
  if (block.is_filling) block.claims.back().on_arrival(block.progress.value, Arrival::kBegun);
  review(id);
}

// A second source means that the first is in doubt. Switch only to one that is ahead, or two ranks
// could pull from each other.
void BlockReceiver::take_up(Block& block, const BlockHandle& handle) {
  if (handle.is_referral) return;
  if (handle.source != block.handle.source) {
    if (handle.ready <= block.progress.received) {
      return host_.send(handle.source, Release{handle.block, handle.series, 1});
    }
    change_source(block, handle.source);
  }
  if (std::exchange(block.handle.series, handle.series) != handle.series) block.offers = 0;
  ++block.offers;
  block.handle.is_referral = false;
  block.handle.ready = std::max(block.handle.ready, std::min(handle.ready, block.handle.size));
  block.heard = host_.now();
}

void BlockReceiver::change_source(Block& block, Member source) {
  host_.count("block_source_changed");
  host_.send(block.handle.source,
             Release{block.handle.block, block.handle.series, std::exchange(block.offers, 0)});
  block.handle.source = source;
  block.handle.ready = 0;
  block.pulled_since = kNever;
  rewind(block);
}

// A referred reader that would be late at its present rate cannot tell whose link is slow. It asks
// the primary for a place, and stays with its source until it has one.
void BlockReceiver::judge_referral(Block& block) {
  const Time now = host_.now();
  const BlockHandle& handle = block.handle;
  if (!handle.is_referral || now < block.judged + kHeadStart) return;
  const uint32_t received = block.progress.received;
  const double pace = std::chrono::duration<double>(block.turn - kReferralSilence - now) /
                      (now - std::exchange(block.judged, now));
  const double to_come = pace * (received - std::exchange(block.judged_bytes, received));
  if (received + to_come < handle.size && handle.source != handle.block.first_sender &&
      host_.path_to(handle.source) != 0) {
    host_.send(handle.block.first_sender, Pull{handle.block});
  }
}

void BlockReceiver::on_second_place(Member from, const Ready& ready) {
  const auto found = blocks_.find(ready.block);
  if (found == blocks_.end()) return host_.send(from, Release{ready.block});
  Block& block = found->second;
  if (!block.handle.is_referral || block.handle.source == from || ready.ready < block.handle.size) {
    return;
  }
  host_.count("slow_reader_passed");
  change_source(block, from);
}

void BlockReceiver::review(BlockId id) {
  const auto found = blocks_.find(id);
  if (found == blocks_.end()) return;
  if (sender_.is_awaited(id)) promote(found->second);
  if (!is_any_wanted(found->second.claims)) end(found->second, Arrival::kTooLate);
}

void BlockReceiver::on(Member from, const Ready& ready) {
  if (from == ready.block.first_sender && ready.supply == Supply::kInterrupted) {
    on_second_place(from, ready);
  }
  const auto found = blocks_.find(ready.block);
  if (found == blocks_.end() || found->second.handle.source != from) return;
  Block& block = found->second;
  if (ready.supply == Supply::kGone) return end(block, Arrival::kLost);
  if (ready.supply == Supply::kInterrupted) {
    windows_.on_empty_piece(ready.block);
    rewind(block);
  }
  // A source that stays without more bytes is as good as silent: it may be waiting for this rank.
  if (block.handle.is_referral || ready.ready > block.progress.received) block.heard = host_.now();
  block.pulled_since = block.pulls.empty() ? kNever : host_.now();
  block.handle.ready = std::min(ready.ready, block.handle.size);
}

Value BlockReceiver::room_for(Member from, const Piece& piece) {
  const auto found = blocks_.find(piece.block);
  if (found == blocks_.end()) return {};
  Block& block = found->second;
  const uint32_t received = block.progress.received;
  const bool is_next = from == block.handle.source && piece.offset == received &&
                       piece.bytes.size() <= block.asked - received;
  if (!is_next || !allocate(block)) return {};
  return block.progress.value.slice(piece.offset, piece.bytes.size());
}

void BlockReceiver::on(Member from, const Piece& piece) {
  const auto found = blocks_.find(piece.block);
  if (found == blocks_.end() || found->second.handle.source != from) return;
  Block& block = found->second;
  if (!block.has_begun) return;
  if (!block.is_filling && !start_filling(block)) return end(block, Arrival::kWhole);
  auto& [value, hash, received] = block.progress;
  // A piece from before a rewind may overlap those pulled since.
  const uint64_t reach = piece.offset + piece.bytes.size();
  if (piece.offset > received || reach <= received || reach > value.size()) return;
  if (piece.bytes.is_refused()) return end(block, Arrival::kWhole);
  Value room = value.slice(received, reach - received);
  const Value fresh = piece.bytes.slice(received - piece.offset, room.bytes().size());
  if (fresh.bytes().data() != room.bytes().data())
    fresh.bytes().copy(room.writable().data(), room.bytes().size());
  hash->add(room.bytes());
  received = reach;
  block.asked = std::max(block.asked, received);
  block.handle.ready = std::max(block.handle.ready, received);
  block.heard = host_.now();
  for (; !block.pulls.empty() && block.pulls.front().end <= reach;
       block.pulls.erase(block.pulls.begin())) {
    block.pulls.front().window->window.on_answer(block.pulls.front().ticket, block.heard);
    early_bytes_ -= block.pulls.front().early_bytes;
  }
  block.pulled_since = block.pulls.empty() ? kNever : block.heard;
  const bool is_whole = received == block.handle.size;
  if (is_whole && block.handle.kept > 0 && !matches(block.handle, hash->result())) {
    received = 0;
    return end(block, Arrival::kLost);
  }
  sender_.on_filled(piece.block, received);
  if (is_whole) end(block, Arrival::kWhole);
}

void BlockReceiver::on_down(absl::FunctionRef<bool(Member)> is_down) {
  std::vector<BlockId> lost;
  for (const auto& [id, block] : blocks_) {
    if (is_down(block.handle.source)) lost.push_back(id);
  }
  for (const BlockId id : lost) {
    if (const auto found = blocks_.find(id); found != blocks_.end())
      end(found->second, Arrival::kLost);
  }
}

// A reader that was referred is not kept a place by its source, and has another to turn to.
void BlockReceiver::on_link_lost(Member peer) {
  std::vector<BlockId> lost;
  for (auto& [id, block] : blocks_) {
    if (block.handle.source != peer) continue;
    rewind(block);
    if (block.handle.is_referral) lost.push_back(id);
  }
  for (const BlockId id : lost) end(blocks_.at(id), Arrival::kLost);
}

void BlockReceiver::rewind(Block& block) {
  if (!block.pulls.empty()) host_.count("pieces_pulled_again");
  drop_pulls(block);
  block.asked = block.progress.received;
}

void BlockReceiver::drop_pulls(Block& block) {
  for (Pulled& pulled : block.pulls) {
    pulled.window->window.abandon(pulled.ticket);
    early_bytes_ -= pulled.early_bytes;
  }
  block.pulls.clear();
}

Time BlockReceiver::tick() {
  const Time now = host_.now();
  std::erase_if(unfinished_, [&](const Unfinished& each) { return now >= each.kept_until; });
  while (!deadlines_.empty() && now >= deadlines_.begin()->first) {
    triage_.on_late(now);
    end(blocks_.at(deadlines_.begin()->second), Arrival::kTooLate);
  }
  if (now >= sweep_at_) sweep();

  room_at_ = kNever;
  first_in_line_.reset();
  if (!blocks_.empty()) {
    windows_.begin_pass(/*is_urgent=*/!line(Priority::kUrgent).empty());
    windows_.review();
  }
  while (Block* block = next_block()) advance(*block);

  Time forget_at = kNever;
  for (const Unfinished& each : unfinished_) forget_at = std::min(forget_at, each.kept_until);
  sweep_at_ = blocks_.empty() ? kNever : std::min(sweep_at_, now + kReferralSilence);
  if (blocks_.empty()) return forget_at;
  return std::min({forget_at, sweep_at_, room_at_, windows_.review(),
                   deadlines_.empty() ? kNever : deadlines_.begin()->first});
}

BlockReceiver::Block* BlockReceiver::next_block() {
  if (blocks_.empty()) return nullptr;
  if (Block* urgent = first_of(Priority::kUrgent)) return urgent;
  Block* const copy = first_of(Priority::kCopy);
  if (copy != nullptr && copies_turn_) return copy;
  Block* const under_way = first_of(Priority::kUnderWay);
  if (under_way != nullptr && triage_.is_overloaded(host_.now())) return under_way;
  Block* const fresh = first_of(Priority::kNew);
  if (fresh != nullptr && (under_way == nullptr || fresh->turn + kHeadStart < under_way->turn)) {
    return fresh;
  }
  return under_way != nullptr ? under_way : copy;
}

// The first in its line that has a piece to pull, and whose window is not known to be full.
BlockReceiver::Block* BlockReceiver::first_of(Priority priority) {
  for (const auto& [turn, lot, id] : line(priority)) {
    Block& block = blocks_.at(id);
    const BlockHandle& handle = block.handle;
    if (windows_.of(handle.source)->is_full) continue;
    if (block.asked >= handle.ready && !may_pull_early(block)) continue;
    if (window_for(block).is_stuck(destination_of(handle.source))) continue;
    if (block.has_begun || has_room(block)) return &block;
  }
  return nullptr;
}

// One source gets half of the memory at most, as it may be slow.
bool BlockReceiver::has_room(const Block& block) const {
  if (std::ranges::any_of(block.claims, is_granted)) return true;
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

void BlockReceiver::advance(Block& block) {
  const Time now = host_.now();
  const BlockHandle& handle = block.handle;
  const bool is_early = block.asked >= handle.ready;
  const uint64_t piece = std::clamp<uint64_t>(window_for(block).size() / kPiecesPerWindow,
                                              kLargeValueBytes, kMostPieceBytes);
  // A short remainder joins this piece.
  const uint32_t rest = (is_early ? handle.size : handle.ready) - block.asked;
  const auto bytes = static_cast<uint32_t>(rest < piece + kLargeValueBytes ? rest : piece);
  if (const Time room_at = is_early ? now : window_for(block).room_at(Track::kBulk, bytes);
      room_at > now) {
    room_at_ = std::min(room_at_, room_at);
    windows_.of(handle.source)->is_full = true;
    if (windows_.is_shared(handle.source)) first_in_line_ = handle.block;
    return;
  }
  copies_turn_ = !copies_turn_;
  if (!is_any_wanted(block.claims) || gives_way(block)) {
    end(block, Arrival::kTooLate);
  } else if (!block.has_begun) {
    if (!begin(block)) end(block, Arrival::kWhole);
  } else {
    pull(block, bytes);
  }
}

// Waiting to be told of each piece would add a round trip to every link of a chain. Such pulls say
// nothing of the network's delay, so they are counted apart, up to one more window.
bool BlockReceiver::may_pull_early(const Block& block) const {
  const BlockHandle& handle = block.handle;
  // Do not pull early from a reader that has no bytes yet: the memory that this takes could be what
  // that reader is waiting for.
  return block.asked < handle.size && early_bytes_ < window_for(block).size() &&
         (!handle.is_referral || handle.ready > 0);
}

void BlockReceiver::pull(Block& block, uint32_t bytes) {
  const BlockHandle& handle = block.handle;
  const Time now = host_.now();
  block.pulled_since = std::min(block.pulled_since, now);
  Pulled& pulled =
      block.pulls.emplace_back(Pulled{block.asked + bytes, windows_.of(handle.source)});
  if (pulled.end > handle.ready) {
    early_bytes_ += pulled.early_bytes = bytes;
  } else {
    pulled.ticket = window_for(block).take({.bulk = bytes}, destination_of(handle.source), now,
                                           host_.path_to(handle.source));
  }
  host_.send(handle.source, Pull{handle.block, block.asked, bytes});
  block.asked = pulled.end;
}

bool BlockReceiver::gives_way(const Block& block) {
  if (block.priority != Priority::kNew || block.deadline == kNever) return false;
  const auto work_of = [](Time end) {
    return Triage::Work{end - kCallDeadline, end, {}, kAmpleTime};
  };
  const Time newest = std::get<Time>(*line(Priority::kNew).rbegin());
  if (!triage_.gives_way(work_of(block.deadline), work_of(newest), host_.now())) return false;
  triage_.on_late(host_.now());
  return true;
}

// These three return false if there is no memory for the block.
bool BlockReceiver::begin(Block& block) {
  block.has_begun = true;
  block.progress = resume(block.handle);
  block.asked = block.progress.received;
  block.began = host_.now();
  if (std::ranges::none_of(block.claims, is_granted)) {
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

void BlockReceiver::end(Block& block, Arrival arrival) {
  const BlockId id = block.handle.block;
  if (arrival != Arrival::kWhole)
    host_.count(arrival == Arrival::kLost ? "block_lost" : "block_too_late");
  drop_pulls(block);
  filling_.erase(id);
  const bool is_whole = block.progress.received == block.handle.size;
  const bool has_pieces = arrival != Arrival::kWhole && block.progress.received > 0;
  const bool may_resume = has_pieces && std::ranges::any_of(block.claims, &Claim::may_resume);
  if (!is_whole) sender_.on_abandoned(id, may_resume || arrival == Arrival::kLost);
  host_.send(block.handle.source, Release{id, block.handle.series, block.offers, may_resume});
  leave(block);

  const Value value = is_whole ? block.progress.value : Value::refused(block.handle.size);
  // What came quickly can come again.
  if (may_resume || (has_pieces && host_.now() >= block.began + kHoldUp)) {
    keep_pieces(block, may_resume);
  }
  const std::vector<Claim> claims = std::move(block.claims);
  blocks_.erase(id);
  for (const Claim& claim : claims) claim.on_arrival(value, arrival);
}

// Whether the source of an answer has sent nothing at all since it was asked. The reader can then
// ask again, for the value to come by another way.
bool BlockReceiver::is_cut_off(const Block& block) const {
  const Time heard = std::max(host_.last_heard(block.handle.source), block.pulled_since);
  return std::ranges::all_of(block.claims, &Claim::may_resume) &&
         heard < host_.now() - host_.backstop() * 3 / 4;
}

// An empty pull tells the sender that the block is still wanted, and finds out a link that only
// seems to be open.
void BlockReceiver::sweep() {
  const Time now = host_.now();
  sweep_at_ = kNever;
  std::vector<std::pair<BlockId, Arrival>> ended;
  const Duration slack = host_.backstop() - kResendBackstop;
  for (auto& [id, block] : blocks_) {
    if (block.has_begun && now >= block.began + kHeadStart) {
      windows_.on_still_slow(block.handle.source);
    }
    judge_referral(block);
    const Duration silence = block.handle.is_referral ? kReferralSilence : kResendBackstop;
    if (!is_any_wanted(block.claims)) {
      ended.emplace_back(id, Arrival::kTooLate);
    } else if (now >= block.heard + kSilentBackstops * (silence + slack) || is_cut_off(block)) {
      ended.emplace_back(id, Arrival::kLost);
    } else if (now >= std::max(block.heard, block.probed) + silence) {
      block.probed = now;
      host_.send(block.handle.source, Pull{id});
    }
  }
  for (const auto& [id, arrival] : ended) {
    if (const auto found = blocks_.find(id); found != blocks_.end()) end(found->second, arrival);
  }
  test_holder_of_window();
}

// See PullWindows.
void BlockReceiver::test_holder_of_window() {
  const auto first = first_in_line_ ? blocks_.find(*first_in_line_) : blocks_.end();
  if (first == blocks_.end() || !first->second.has_begun ||
      host_.now() < first->second.began + kHeadStart || windows_.is_testing()) {
    return;
  }
  const Member suspect = first->second.handle.source;
  for (const Line& each : lines_) {
    for (const auto& [turn, lot, id] : each) {
      const Block& block = blocks_.at(id);
      const Member source = block.handle.source;
      if (host_.node_of(source) == host_.node_of(suspect) || !block.pulls.empty() ||
          !windows_.is_shared(source))
        continue;
      host_.send(source, Pull{id});
      return windows_.on_test_sent(id, suspect);
    }
  }
}

}  // namespace holdfast::core
