#include "transfer/block_receiver.h"

namespace holdfast::core {
namespace {

// Several pieces are on their way at once, so the link does not idle between them.
constexpr uint64_t kPiecesPerWindow = 4;
// A larger piece would be out of the cache by the time that it is hashed.
constexpr uint64_t kMostPieceBytes = kCacheStepBytes;
// The memory of values that have begun to arrive. The largest does not keep all others waiting.
constexpr size_t kMostFillingBytes = 2 * kMaxValueBytes;

}  // namespace

BlockReceiver::Line::value_type BlockReceiver::place_of(const Block& block) {
  return {block.deadline == kNever ? block.offered : block.deadline, block.lot, block.offer.block};
}

void BlockReceiver::on(Member from, Epoch epoch, Offer&& offer) {
  if (payload_of(offer.carrier) == nullptr || offer.size == 0 || offer.size > kMostFillingBytes ||
      std::max(offer.kept, offer.ready) > offer.size) {
    return;
  }
  const Time deadline =
      std::min(offer.time_left.from(context_.now), consumer_.wanted_until(offer.carrier));
  Held held{from, epoch, std::exchange(offer.carrier, {})};
  if (const Value own = sender_.find_whole(offer.block); own.size() > 0) {
    context_.count("block_was_here");
    context_.send(from, Release{offer.block, 1});
    *payload_of(held.carrier) = own;
    consumer_.on_arrival(from, epoch, Carrier(held.carrier), Arrival::kBegun);
    return consumer_.on_arrival(from, epoch, std::move(held.carrier), Arrival::kWhole);
  }
  const auto [entry, is_new] = blocks_.try_emplace(offer.block);
  Block& block = entry->second;
  if (is_new) {
    block = {.offer = offer,
             .source = from,
             .lot = static_cast<uint32_t>(context_.random()),
             .offered = context_.now,
             .deadline = deadline};
  } else {
    context_.count("block_offered_again");
    line_of(block).erase(place_of(block));
    block.deadline = std::max(block.deadline, deadline);
  }
  line_of(block).insert(place_of(block));
  take_up(block, from, offer);
  block.messages.push_back(std::move(held));
  if (block.has_begun()) announce(block, block.messages.back());
}

// A second sender means that the first is in doubt. One that has bytes which this rank lacks
// cannot be waiting for this rank.
void BlockReceiver::take_up(Block& block, Member from, const Offer& offer) {
  if (from != block.source) {
    if (offer.ready <= block.received) return context_.send(from, Release{offer.block, 1});
    context_.count("block_source_changed");
    context_.send(block.source, Release{offer.block, std::exchange(block.offers, 0)});
    block.source = from;
    rewind(block);
  }
  ++block.offers;
  block.offer.ready = offer.ready;
  block.heard = context_.now;
}

void BlockReceiver::on(Member from, const Ready& ready) {
  const auto found = blocks_.find(ready.block);
  if (found == blocks_.end() || found->second.source != from) return;
  Block& block = found->second;
  if (ready.supply == Supply::kGone) return end(block, Arrival::kLost);
  if (ready.supply == Supply::kInterrupted) rewind(block);
  block.heard = context_.now;
  block.offer.ready = std::min(ready.ready, block.offer.size);
}

Value BlockReceiver::room_for(Member from, const Piece& piece) const {
  const auto found = blocks_.find(piece.block);
  if (found == blocks_.end()) return {};
  const Block& block = found->second;
  const bool is_next = from == block.source && piece.offset == block.received &&
                       piece.bytes.size() <= block.asked - block.received;
  return is_next ? block.value.slice(piece.offset, piece.bytes.size()) : Value{};
}

void BlockReceiver::on(Member from, const Piece& piece) {
  const auto found = blocks_.find(piece.block);
  if (found == blocks_.end() || found->second.source != from) return;
  Block& block = found->second;
  // A piece from before a rewind may overlap those pulled since.
  const uint64_t reach = piece.offset + piece.bytes.size();
  if (piece.offset > block.received || reach <= block.received || reach > block.value.size())
    return;
  if (piece.bytes.is_refused()) {
    sender_.on_abandoned(piece.block);
    filling_bytes_ -= std::exchange(block.value, {}).size();
    return end(block, Arrival::kWhole);
  }
  Value room = block.value.slice(block.received, reach - block.received);
  const Value fresh = piece.bytes.slice(block.received - piece.offset, room.bytes().size());
  if (fresh.bytes().data() != room.bytes().data())
    fresh.bytes().copy(room.writable().data(), room.bytes().size());
  block.hash->add(room.bytes());
  block.received = reach;
  block.asked = std::max(block.asked, block.received);
  block.heard = context_.now;
  for (; !block.pulls.empty() && block.pulls.front().first <= reach;
       block.pulls.erase(block.pulls.begin())) {
    window_.on_answer(block.pulls.front().second, context_.now);
  }
  const bool is_whole = block.received == block.offer.size;
  if (is_whole && block.offer.kept > 0 &&
      static_cast<uint32_t>(block.hash->result()) != block.offer.checksum) {
    return end(block, Arrival::kLost);
  }
  sender_.on_filled(piece.block, block.received);
  if (is_whole) end(block, Arrival::kWhole);
}

void BlockReceiver::on_view(const ViewNews& news) {
  std::vector<BlockId> lost;
  for (const auto& [id, block] : blocks_) {
    if (std::ranges::count(news.down, block.source.rank) > 0) lost.push_back(id);
  }
  for (const BlockId id : lost) end(blocks_.at(id), Arrival::kLost);
}

void BlockReceiver::on_link_lost(Member peer) {
  for (auto& [id, block] : blocks_) {
    if (block.source == peer) rewind(block);
  }
}

void BlockReceiver::rewind(Block& block) {
  if (!block.pulls.empty()) context_.count("pieces_pulled_again");
  for (auto& [end, ticket] : block.pulls) window_.abandon(ticket);
  block.pulls.clear();
  block.asked = block.received;
}

bool BlockReceiver::is_wanted(const Block& block) const {
  return std::ranges::any_of(block.messages, [&](const Held& held) {
    return context_.now < consumer_.wanted_until(held.carrier);
  });
}

Time BlockReceiver::tick() {
  if (blocks_.empty()) return sweep_at_ = kNever;
  while (!calls_.empty() && context_.now >= std::get<Time>(*calls_.begin())) {
    end(blocks_.at(std::get<BlockId>(*calls_.begin())), Arrival::kTooLate);
  }
  if (context_.now >= sweep_at_) sweep();
  sweep_at_ = std::min(sweep_at_, context_.now + kResendBackstop);

  window_.review(context_.now);
  room_at_ = kNever;
  for (int idle_lines = 0; idle_lines < 2; copies_turn_ = !copies_turn_) {
    const Turn turn = pull_next(copies_turn_ ? copies_ : calls_);
    if (turn == Turn::kNoRoom) break;
    idle_lines = turn == Turn::kMoved ? 0 : idle_lines + 1;
  }
  return std::min({sweep_at_, room_at_, window_.review(context_.now),
                   calls_.empty() ? kNever : std::get<Time>(*calls_.begin())});
}

BlockReceiver::Turn BlockReceiver::pull_next(const Line& line) {
  for (const auto& [when, lot, id] : line) {
    Block& block = blocks_.at(id);
    if (block.asked >= block.offer.ready || window_.is_stuck(block.source.rank.value)) continue;
    if (!block.has_begun() && filling_bytes_ + block.offer.size > kMostFillingBytes) continue;
    const uint64_t piece =
        std::clamp<uint64_t>(window_.size() / kPiecesPerWindow, kLargeValueBytes, kMostPieceBytes);
    // A short rest is not worth a piece of its own.
    const uint32_t rest = block.offer.ready - block.asked;
    const auto bytes = static_cast<uint32_t>(rest < piece + kLargeValueBytes ? rest : piece);
    if (const Time room_at = window_.room_at(Lane::kBulk, bytes); room_at > context_.now) {
      room_at_ = room_at;
      return Turn::kNoRoom;
    }
    if (!is_wanted(block)) {
      end(block, Arrival::kTooLate);
    } else if (block.has_begun() || begin(block)) {
      block.pulls.emplace_back(
          block.asked + bytes,
          window_.take({.bulk = bytes}, block.source.rank.value, context_.now));
      context_.send(block.source, Pull{block.offer.block, block.asked, bytes});
      block.asked += bytes;
    }
    return Turn::kMoved;
  }
  return Turn::kNothingToPull;
}

bool BlockReceiver::has_time(const Block& block) const {
  // The window knows the present, but one hiccup shrinks it. Whole blocks say what that has cost.
  const uint64_t each_round = std::max(window_.size(), kLargeValueBytes);
  const Duration pulling =
      std::min<Duration>(window_.delay() * block.offer.size / each_round,
                         Duration(static_cast<int64_t>(microseconds_per_byte_ * block.offer.size)));
  const Duration needs = std::min(window_.overdue_after(), kWayBack) + 2 * pulling;
  return can_finish(needs, block.offered, block.deadline, context_.now);
}

// Ends the block instead, if it cannot be had in time or there is no memory for it.
bool BlockReceiver::begin(Block& block) {
  const Offer& offer = block.offer;
  // The estimate may be too gloomy, so a block gives way only to one that has a better chance.
  if (!has_time(block) && has_time(blocks_.at(std::get<BlockId>(*calls_.rbegin())))) {
    end(block, Arrival::kTooLate);
    return false;
  }
  Value value = Value::or_refused(
      offer.size, [&] { return Value::uninitialized(offer.size, offer.checksum, offer.kept); });
  if (value.is_refused()) {
    end(block, Arrival::kWhole);
    return false;
  }
  block.value = std::move(value);
  block.began = context_.now;
  block.hash = std::make_unique<RunningHash>();
  filling_bytes_ += offer.size;
  sender_.on_filling(offer.block, block.value);
  for (const Held& held : block.messages) announce(block, held);
  return true;
}

void BlockReceiver::announce(const Block& block, const Held& held) {
  Carrier carrier = held.carrier;
  if (auto* stage = std::get_if<Stage>(&carrier))
    stage->time_left = TimeLeft::until(block.deadline, context_.now);
  *payload_of(carrier) = block.value;
  consumer_.on_arrival(held.from, held.epoch, std::move(carrier), Arrival::kBegun);
}

void BlockReceiver::end(Block& block, Arrival arrival) {
  const BlockId id = block.offer.block;
  if (arrival != Arrival::kWhole)
    context_.count(arrival == Arrival::kLost ? "block_lost" : "block_too_late");
  for (auto& [end, ticket] : block.pulls) window_.abandon(ticket);
  filling_bytes_ -= block.value.size();
  if (block.received > 0 && arrival != Arrival::kLost) {
    const double took = static_cast<double>((context_.now - block.began).count());
    microseconds_per_byte_ = (microseconds_per_byte_ + took / block.received) / 2;
  }
  if (block.has_begun() && arrival != Arrival::kWhole) sender_.on_abandoned(id);
  context_.send(block.source, Release{id, block.offers});
  line_of(block).erase(place_of(block));

  const bool is_whole = arrival == Arrival::kWhole && block.has_begun();
  const Value value = is_whole ? block.value : Value::refused(block.offer.size);
  std::vector<Held> messages = std::move(block.messages);
  blocks_.erase(id);
  for (Held& held : messages) {
    *payload_of(held.carrier) = value;
    consumer_.on_arrival(held.from, held.epoch, std::move(held.carrier), arrival);
  }
}

// An empty pull tells the sender that the block is still wanted, and finds out a link that only
// seems to be open.
void BlockReceiver::sweep() {
  sweep_at_ = kNever;
  std::vector<std::pair<BlockId, Arrival>> ended;
  for (const auto& [id, block] : blocks_) {
    if (!is_wanted(block)) {
      ended.emplace_back(id, Arrival::kTooLate);
    } else if (context_.now >= block.heard + kSilentBackstops * context_.backstop()) {
      ended.emplace_back(id, Arrival::kLost);
    } else if (context_.now >= block.heard + kResendBackstop) {
      context_.send(block.source, Pull{id});
    }
  }
  for (const auto& [id, arrival] : ended) end(blocks_.at(id), arrival);
}

}  // namespace holdfast::core
