#include "protocol/pacing/node_line.h"

#include <cmath>

namespace holdfast::core {
namespace {

// A node's blocks take about this long, unless they go one at a time. It is a quarter of a call's
// time, so that a slow one is still in time.
constexpr Duration kLineMemory = milliseconds(400);
constexpr uint32_t kWeightOfPatient = kCallDeadline / kLineMemory;
// A long path makes each block wait so many round trips, however few are under way.
constexpr int kRoundTripsInLine = 8;
// A node that has been idle starts with this. 10 Mbit/s carry it within a call's time.
constexpr uint64_t kLeastAllowance = uint64_t{1} << 20;
// A block on busy processors waits so often for one between two signs of progress.
constexpr int kWakeUpsOfProgress = 8;
// If more destinations than this are slow, the node itself is the likelier cause.
constexpr size_t kMostSlowDestinations = 2;
// Each has up to 16 rows in the receiver's line, which is searched for every piece.
constexpr size_t kMostIncomingBlocks = 16;
constexpr Duration kMeasurePeriod = milliseconds(2);
// A part lapses if its rank does not post it again.
constexpr Duration kLifeOfPart = kPromisedBound;

}  // namespace

uint64_t NodeLine::destination_of(RangeId range) const {
  const Layout& layout = context_.layout();
  const auto node_of = [&](Rank rank) { return layout.node_of(rank).value; };
  if (context_.view->codes_blocks() && layout.distinct_crews().size() > 1) {
    return node_of(std::ranges::min(layout.crew_of(range), {}, node_of));
  }
  return node_of(context_.view->primary(range).value_or(context_.self).rank);
}

void NodeLine::join(Id id, User& user, Block block) {
  waiting_[id] = {block, context_.now, &user};
  by_age_.emplace(block.since, id);
  has_changed_ = true;
}

void NodeLine::begin(Id id) {
  const auto [block, joined, user] = waiting_.at(id);
  leave(id);
  const Time now = context_.now;
  // On a full link more blocks at once would gain nothing, so only a long wait shows the need.
  const bool has_delays =
      context_.lateness.is_short_of_processors(now) || memory() >= kLineMemory + kMostQueueDelay;
  const Duration wait = has_delays ? kLineMemory : 2 * kCallDeadline;
  const uint32_t weight = block.may_be_late && now >= block.since + wait ? kWeightOfPatient : 1;
  moving_[id] = {block.bytes, block.bytes, block.destination, now, now, user, weight};
}

void NodeLine::finish(Id id) {
  if (const auto found = moving_.find(id); found != moving_.end()) note_left(found->second, 0);
  leave(id);
}

void NodeLine::leave(Id id) {
  const auto waiting = waiting_.extract(id);
  if (waiting) by_age_.erase({waiting.mapped().block.since, id});
  if (moving_.erase(id) > 0 || waiting) has_changed_ = true;
}

void NodeLine::measure() {
  if (moving_.empty() || context_.now < measured_at_ + kMeasurePeriod) return;
  measured_at_ = context_.now;
  for (auto& [id, block] : moving_) {
    const double share = std::clamp(block.user->share_moved(id), 0.0, 1.0);
    note_left(block, static_cast<uint64_t>(static_cast<double>(block.bytes) * (1 - share)));
  }
}

void NodeLine::note_left(Moving& block, uint64_t left) {
  if (left >= block.left) return;
  const Time now = context_.now;
  moved_bytes_ = faded(moved_bytes_, now - moved_at_) +
                 static_cast<double>(block.weight * (block.left - left));
  moved_at_ = block.moved_at = now;
  block.left = left;
  has_changed_ = true;
}

uint64_t NodeLine::stamp(Time time) const {
  return stamp_of(std::max(time + context_.host.offset_of_node_clock(), Time{}));
}

Duration NodeLine::memory() const {
  return kLineMemory + kRoundTripsInLine * context_.least_round_trip;
}

double NodeLine::faded(double bytes, Duration age) const {
  return bytes * std::exp(-std::chrono::duration<double>(std::max(age, Duration{})) / memory());
}

bool NodeLine::Node::is_slow(uint64_t destination) const {
  return std::ranges::any_of(parts, [&](const Part& part) {
    return part.slow_bytes > 0 && part.slow_destination == destination;
  });
}

uint64_t NodeLine::Node::charge(uint64_t bytes) const { return std::min(bytes, allowance / 3 * 2); }

// The blocks under way, and the older ones of other ranks, which may be about to begin.
uint64_t NodeLine::Node::load_before(const Part& waiting) const {
  const uint64_t destination = waiting.oldest_destination;
  uint64_t load = 0;
  for (const Part& part : parts) {
    load += part.other_bytes + charge(part.largest_bytes);
    if (part.slow_destination == destination) load += charge(part.slow_bytes);
    const bool is_older =
        part.oldest_bytes > 0 && part.rank != waiting.rank &&
        std::pair(part.oldest_since, part.rank) < std::pair(waiting.oldest_since, waiting.rank);
    if (is_older && (part.oldest_destination == destination || !is_slow(part.oldest_destination))) {
      load += charge(part.oldest_bytes);
    }
  }
  return load;
}

bool NodeLine::Node::has_room_for(const Part& waiting) const {
  return load_before(waiting) + charge(waiting.oldest_bytes) <= allowance;
}

NodeLine::Part NodeLine::as_oldest(Part own, const Block& block) const {
  own.oldest_since = stamp(block.since);
  own.oldest_bytes = block.bytes;
  own.oldest_destination = block.destination;
  return own;
}

NodeLine::Node NodeLine::read() {
  const View& view = *context_.view;
  const Rank self = context_.self.rank;
  const Time now = time_of(stamp(context_.now));
  Node node{.moved_at = moved_bytes_ > 0 ? stamp(moved_at_) : 0};
  double moved = faded(moved_bytes_, context_.now - moved_at_);
  for (const Rank rank : view.layout().ranks_of(view.layout().node_of(self))) {
    const Board* board =
        rank != self && view.is_up(rank) ? context_.host.board_of(view.member(rank)) : nullptr;
    if (board == nullptr || !board->is_alive()) continue;
    const Part part{board->part_in(which_), rank};
    // A rank in another time namespace may seem to be far in the future.
    if (std::chrono::abs(now - time_of(part.posted_at)) >= kLifeOfPart) continue;
    moved += faded(static_cast<double>(part.moved_bytes), now - time_of(part.moved_at));
    node.moved_at = std::max(node.moved_at, part.moved_at);
    node.parts.push_back(part);
  }
  node.allowance = std::max(static_cast<uint64_t>(moved), kLeastAllowance);
  add_own_part(node);
  return node;
}

// A rank that is short of processor time finds every destination slow.
bool NodeLine::may_set_apart(const Node& node, uint64_t destination) const {
  if (context_.lateness.is_short_of_processors(context_.now)) return false;
  absl::btree_set<uint64_t> slow{destination};
  for (const Part& part : node.parts) {
    if (part.slow_bytes > 0) slow.insert(part.slow_destination);
  }
  return slow.size() <= kMostSlowDestinations;
}

// Receivers take a node's blocks in turn. So while others move, a block that stands still may only
// be waiting for them, and it has a call's time more before it counts as stopped.
void NodeLine::add_own_part(Node& node) {
  const Time now = context_.now;
  const Duration patience =
      kHoldUp + context_.slack() + kWakeUpsOfProgress * context_.lateness.when_busy(now);
  const Time node_moved_at = now - (time_of(stamp(now)) - time_of(node.moved_at));
  Part own{{.posted_at = stamp(now),
            .moved_bytes = static_cast<uint64_t>(moved_bytes_),
            .moved_at = moved_bytes_ > 0 ? stamp(moved_at_) : 0},
           context_.self.rank};
  due_ = waiting_.empty() && moving_.empty() ? kNever : now + kLifeOfPart / 8;
  for (const auto& [id, block] : moving_) {
    const Time stops_at =
        std::clamp(node_moved_at, block.moved_at, block.moved_at + kCallDeadline) + patience;
    if (now >= stops_at) continue;
    due_ = std::min(due_, stops_at);
    const bool is_set_apart = now >= block.began + kCallDeadline &&
                              (own.slow_bytes > 0 ? own.slow_destination == block.destination
                                                  : may_set_apart(node, block.destination));
    node.own_blocks += is_set_apart ? 0 : 1;
    if (is_set_apart) {
      own.slow_bytes += block.left;
      own.slow_destination = block.destination;
    } else {
      own.other_bytes += std::min(block.left, own.largest_bytes);
      own.largest_bytes = std::max(block.left, own.largest_bytes);
    }
  }
  node.parts.push_back(own);
  // Those for a slow destination must not hide the others.
  const auto oldest = std::ranges::find_if(by_age_, [&](const auto& place) {
    return !node.is_slow(waiting_.at(place.second).block.destination);
  });
  is_backed_up_ = oldest != by_age_.end();
  if (by_age_.empty()) return;
  const Id shown = (oldest != by_age_.end() ? oldest : by_age_.begin())->second;
  node.parts.back() = as_oldest(own, waiting_.at(shown).block);
}

bool NodeLine::has_own_room(const Node& node, const Part& waiting) const {
  return node.has_room_for(waiting) &&
         (which_ == Board::Line::kOutgoing || node.own_blocks < kMostIncomingBlocks);
}

bool NodeLine::give_turn() {
  if (waiting_.empty()) return false;
  const Node node = read();
  absl::InlinedVector<uint64_t, kMostSlowDestinations> passed;
  for (const auto& [since, id] : by_age_) {
    const Block& block = waiting_.at(id).block;
    if (std::ranges::count(passed, block.destination) > 0) continue;
    if (has_own_room(node, as_oldest(node.parts.back(), block))) {
      waiting_.at(id).user->take_turn(id);
      return true;
    }
    if (!node.is_slow(block.destination)) break;
    passed.push_back(block.destination);
  }
  return false;
}

// A block that has not had to wait is always tried, and so is one whose node knows nothing of its
// speed. In an overload a block needs twice its expected time.
bool NodeLine::is_too_late(Id id, Time deadline) {
  const auto& [block, joined, user] = waiting_.at(id);
  if (joined == context_.now) return false;
  const Node node = read();
  if (time_of(stamp(context_.now)) >= time_of(node.moved_at) + kHoldUp) return false;
  const uint64_t bytes = node.load_before(as_oldest(node.parts.back(), block)) + block.bytes;
  const Duration needs = kMostQueueDelay + memory() * bytes / node.allowance;
  if (triage_.has_time({joined, deadline, needs, std::max(2 * needs, kAmpleTime)}, context_.now)) {
    return false;
  }
  on_late();
  return true;
}

void NodeLine::wake_mates(const Node& node) {
  absl::InlinedVector<const Part*, 8> waiting;
  for (const Part& part : node.parts) {
    if (part.oldest_bytes > 0 && part.rank != context_.self.rank) waiting.push_back(&part);
  }
  std::ranges::sort(waiting, {},
                    [](const Part* part) { return std::pair(part->oldest_since, part->rank); });
  for (const Part* part : waiting) {
    if (!node.has_room_for(*part)) {
      if (node.is_slow(part->oldest_destination)) continue;
      return;
    }
    Told& told = told_[part->rank];
    if (told.since == part->oldest_since && context_.now < told.at + kSetbackPause) continue;
    told = {part->oldest_since, context_.now};
    context_.send(part->rank, TurnHasCome{which_ == Board::Line::kOutgoing});
  }
}

// Each rank posts before it reads. So of one that joins and one that leaves at the same moment, at
// least one sees what the other has done.
Time NodeLine::tick() {
  if (!std::exchange(has_changed_, false) && context_.now < due_) return due_;
  const Part own = read().parts.back();
  Board* board = context_.host.own_board();
  if (board == nullptr) return due_;
  board->post(which_, own);
  const Node node = read();
  wake_mates(node);
  const Part& posted = node.parts.back();
  return posted.oldest_bytes > 0 && has_own_room(node, posted) ? context_.now : due_;
}

}  // namespace holdfast::core
