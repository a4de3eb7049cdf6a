#include "transfer/block_receiver.h"

#include <algorithm>

namespace holdfast::core {
namespace {

// A reader that was referred has another source to turn to, so it asks and gives up sooner.
constexpr Duration kReferralSilence = kResendBackstop / 6;

bool matches(const BlockHandle& handle, uint64_t hash) {
  return static_cast<uint32_t>(hash) == handle.checksum &&
         (handle.digest == 0 || hash == handle.digest);
}

}  // namespace

bool BlockReceiver::is_any_wanted(const std::vector<Claim>& claims) {
  return std::ranges::any_of(claims, [](const auto& claim) { return claim.is_wanted(); });
}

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

}  // namespace holdfast::core
