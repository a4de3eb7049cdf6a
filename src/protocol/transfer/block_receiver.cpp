#include "protocol/transfer/block_receiver.h"

#include <algorithm>

namespace holdfast::core {
namespace {

// A reader that was referred has another source to turn to, so it asks and gives up sooner.
constexpr Duration kReferralSilence = kResendBackstop / 6;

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
    if (!handle.is_referral()) host_.send(handle.source, Release{id, handle.series, 1});
    claim.on_arrival(own, Arrival::kBegun);
    return claim.on_arrival(own, Arrival::kWhole);
  }
  const Time now = host_.now();
  const auto [entry, is_new] = blocks_.try_emplace(id);
  Block& block = entry->second;
  if (is_new) {
    const Time due = std::min(claim.deadline, now + kCallDeadline);
    block = {.handle = handle,
             .priority = claim.priority,
             .offers = handle.is_referral() ? 0U : 1U,
             .lot = static_cast<uint32_t>(random_()),
             .offered = now,
             .due = due,
             .turn = due,
             .deadline = claim.deadline,
             .heard = now,
             .judged = now};
    look_for_earlier_try(block);
    sender_.on_expected(id, handle.referral);
    if (handle.is_referral())
      host_.send(handle.source, Pull{.block = id, .referral = handle.referral});
  } else {
    host_.count("block_offered_again");
    leave(block);
    block.deadline = std::max(block.deadline, claim.deadline);
    block.priority = std::min(block.priority, claim.priority);
    take_up(block, handle);
  }
  enter(block);
  block.claims.push_back(std::move(claim));
  if (block.is_filling) block.claims.back().on_arrival(block.pieces.value(), Arrival::kBegun);
  review(id);
}

// A second source means that the first is in doubt. Switch only to one that is ahead, or two ranks
// could pull from each other. Unless the first has stalled, there are two more conditions. The
// second has the whole value, as one that kept pieces of an earlier try may be ahead and still
// depend on this rank. And no pieces are on their way, as they would be sent twice.
void BlockReceiver::take_up(Block& block, const BlockHandle& handle) {
  if (handle.is_referral()) return;
  if (handle.source != block.handle.source) {
    const bool has_stalled = host_.now() >= block.heard + kHeadStart;
    const bool is_free = handle.ready == handle.size &&
                         block.pieces.received() >= std::min(block.asked, block.handle.ready);
    if (handle.ready <= block.pieces.received() || !(has_stalled || is_free)) {
      return host_.send(handle.source, Release{handle.block, handle.series, 1});
    }
    change_source(block, handle.source);
  }
  if (std::exchange(block.handle.series, handle.series) != handle.series) block.offers = 0;
  ++block.offers;
  block.handle.referral = 0;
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
  if (!handle.is_referral() || now < block.judged + kHeadStart) return;
  const uint32_t received = block.pieces.received();
  const double pace = std::chrono::duration<double>(block.due - kReferralSilence - now) /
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
  if (!block.handle.is_referral() || block.handle.source == from ||
      ready.ready < block.handle.size) {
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

std::optional<Duration> BlockReceiver::awaited_for(BlockId id) const {
  const auto found = blocks_.find(id);
  if (found == blocks_.end() || found->second.pulled_since == kNever) return std::nullopt;
  return host_.now() - found->second.pulled_since;
}

void BlockReceiver::on(Member from, const Ready& ready) {
  if (ready.supply != Supply::kSteady) kept_.on_last_piece(from, ready.block);
  if (from == ready.block.first_sender && ready.supply == Supply::kInterrupted) {
    on_second_place(from, ready);
  }
  const auto found = blocks_.find(ready.block);
  if (found == blocks_.end() || found->second.handle.source != from) return;
  Block& block = found->second;
  if (ready.supply == Supply::kGone) return end(block, Arrival::kLost);
  if (ready.supply == Supply::kDeclined) {
    // Otherwise it answers an earlier fetch, after which the block was insisted on.
    if (std::ranges::any_of(block.claims, &Claim::may_be_declined)) end(block, Arrival::kDeclined);
    return;
  }
  if (ready.supply == Supply::kInterrupted) {
    windows_.on_empty_piece(ready.block);
    rewind(block);
  }
  // A source that stays without more bytes is as good as silent: it may be waiting for this rank.
  if (block.handle.is_referral() || ready.ready > block.pieces.received())
    block.heard = host_.now();
  block.pulled_since = block.pulls.empty() ? kNever : host_.now();
  block.handle.ready = std::min(ready.ready, block.handle.size);
}

Value BlockReceiver::room_for(Member from, const Piece& piece) {
  const auto found = blocks_.find(piece.block);
  if (found == blocks_.end()) return {};
  Block& block = found->second;
  const uint32_t received = block.pieces.received();
  const bool is_next = from == block.handle.source && piece.offset == received &&
                       piece.bytes.size() <= block.asked - received;
  if (!is_next || !allocate(block)) return {};
  return block.pieces.room_for(piece);
}

void BlockReceiver::on(Member from, const Piece& piece) {
  kept_.on(from, piece);
  const auto found = blocks_.find(piece.block);
  if (found == blocks_.end() || found->second.handle.source != from) return;
  Block& block = found->second;
  if (!block.has_begun) return;
  if (!block.is_filling && !start_filling(block)) return end(block, Arrival::kWhole);
  if (!block.pieces.is_continued_by(piece)) return;
  if (piece.bytes.is_refused()) return end(block, Arrival::kWhole);
  block.pieces.add(piece);
  paths_.on_delivered(from, piece.bytes.size(), host_.now());
  const uint32_t received = block.pieces.received();
  block.asked = std::max(block.asked, received);
  block.handle.ready = std::max(block.handle.ready, received);
  block.heard = host_.now();
  for (; !block.pulls.empty() && block.pulls.front().end <= received;
       block.pulls.erase(block.pulls.begin())) {
    block.pulls.front().window->window.on_answer(block.pulls.front().ticket, block.heard);
    paths_.on_answered(block.pulls.front().on_path, block.heard);
    forget_pull(block.pulls.front());
  }
  block.pulled_since = block.pulls.empty() ? kNever : block.heard;
  const bool is_whole = block.pieces.is_whole();
  if (is_whole && !block.pieces.is_intact()) {
    block.pieces = {};
    return end(block, Arrival::kLost);
  }
  sender_.on_filled(piece.block, received);
  for (const Claim& claim : block.claims) {
    if (claim.on_progress) claim.on_progress(block.pieces.value(), received);
  }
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
    if (block.handle.is_referral()) lost.push_back(id);
  }
  for (const BlockId id : lost) end(blocks_.at(id), Arrival::kLost);
}

void BlockReceiver::rewind(Block& block) {
  if (!block.pulls.empty()) host_.count("pieces_pulled_again");
  drop_pulls(block);
  block.asked = block.pieces.received();
  block.is_probing = false;
}

// The answer makes this rank ask again for all that has not come, so no pull may follow it closely.
void BlockReceiver::probe(Block& block) {
  block.probed = host_.now();
  block.is_probing = true;
  host_.send(block.handle.source, Pull{block.handle.block});
}

void BlockReceiver::drop_pulls(Block& block) {
  for (Pulled& pulled : block.pulls) {
    pulled.window->window.abandon(pulled.ticket);
    forget_pull(pulled);
  }
  block.pulls.clear();
}

Time BlockReceiver::tick() {
  const Time now = host_.now();
  while (!deadlines_.empty() && now >= deadlines_.begin()->first) {
    end(blocks_.at(deadlines_.begin()->second), Arrival::kTooLate);
  }
  if (now >= sweep_at_) sweep();
  kept_.tick();

  room_at_ = kNever;
  first_in_line_.reset();
  if (!blocks_.empty()) {
    windows_.begin_pass(/*is_urgent=*/must_hurry());
    windows_.review();
    paths_.set_round_trip(windows_.round_trip());
    resume_blocks();
  }
  while (Block* block = next_block()) advance(*block);

  const Time forget_at = kept_.tick();  // Blocks may have ended since.
  const Duration sweep_period = first_in_line_ ? kMostQueueDelay : kReferralSilence;
  sweep_at_ = blocks_.empty() ? kNever : std::min(sweep_at_, now + sweep_period);
  if (blocks_.empty()) return forget_at;
  return std::min({forget_at, sweep_at_, room_at_, windows_.review(),
                   deadlines_.empty() ? kNever : deadlines_.begin()->first});
}

void BlockReceiver::end(Block& block, Arrival arrival) {
  const BlockId id = block.handle.block;
  if (arrival == Arrival::kLost) host_.count("block_lost");
  if (arrival == Arrival::kTooLate) host_.count("block_too_late");
  filling_.erase(id);
  resumable_.erase(id);
  const bool is_whole = block.pieces.is_whole();
  const bool may_resume = arrival != Arrival::kWhole && block.pieces.received() > 0 &&
                          std::ranges::any_of(block.claims, &Claim::may_resume);
  const Value value = is_whole ? block.pieces.value() : Value::refused(block.handle.size);
  keep_pieces(block, arrival);
  drop_pulls(block);
  if (!is_whole) sender_.on_abandoned(id, may_resume || arrival == Arrival::kLost);
  host_.send(block.handle.source, Release{id, block.handle.series, block.offers, may_resume});
  leave(block);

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
    if (now >= block.probed + kHeadStart) block.is_probing = false;
    for (Claim& claim : block.claims) {
      if (claim.on_slow && now >= block.offered + kHeadStart) std::exchange(claim.on_slow, {})();
    }
    judge_referral(block);
    if (block.has_begun && now >= block.heard + kHeartbeatPeriod) {
      host_.on_stalled_by(block.handle.source, block.heard);
    }
    const Duration silence = block.handle.is_referral() ? kReferralSilence : kResendBackstop;
    if (!is_any_wanted(block.claims)) {
      ended.emplace_back(id, Arrival::kTooLate);
    } else if (now >= block.heard + kSilentBackstops * (silence + slack) || is_cut_off(block)) {
      ended.emplace_back(id, Arrival::kLost);
    } else if (now >= std::max(block.heard, block.probed) + silence) {
      probe(block);
    }
  }
  for (const auto& [id, arrival] : ended) {
    if (const auto found = blocks_.find(id); found != blocks_.end()) end(found->second, arrival);
  }
  paths_.forget_idle(now);
  test_holder_of_window();
}

}  // namespace holdfast::core
