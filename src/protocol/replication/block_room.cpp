#include "protocol/replication/block_room.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace holdfast::core {
namespace {

// A block that keeps its place for this long is slow. Writers aim for half of it.
constexpr Duration kSlowBlock = kAmpleTime;
// In a large job all writers end up waiting for the slowest crew. If it began all their blocks, it
// would finish none. See journal/crowded-crews.md.
constexpr size_t kMostWritingNodes = 2;
// A block counts towards those for so long, which leaves a put that waits for it time to succeed.
// The turn is longer by a few round trips, as the crew is the slow one where those are.
constexpr Duration kTurnOfBlock = kCallDeadline / 2;
constexpr int kRoundTripsOfBlock = 8;
constexpr Duration kPlaceReviewPeriod = milliseconds(100);

// Where this rank lacks processor time, a slow block is no sign of a slow writer.
Duration length_of_turn(const Context& context) {
  if (context.lateness.is_short_of_processors(context.now)) return kCallDeadline + kResumeWithin;
  return kTurnOfBlock + slack_for(kRoundTripsOfBlock, context.slack());
}

constexpr auto kHasEnded = [](const auto& each) { return each.second.place.expired(); };

}  // namespace

// What one block would take together with some others.
class BlockRoom::Load {
 public:
  Load(const BlockRoom& room, const Entry& own)
      : room_(room),
        own_(own),
        is_slow_(room.is_slow(own.node)),
        turn_(length_of_turn(room.context_)),
        nodes_{own.node.value} {
    add_to_all(own);
    alike_.add(own.bytes);
  }

  [[nodiscard]] bool has_same_share(const Entry& other) const {
    return other.node == own_.node || (is_slow_ && room_.is_slow(other.node));
  }

  void add(const Entry& other) {
    const bool is_alike = has_same_share(other);
    add_to_all(other);
    if (is_alike) alike_.add(other.bytes);
    if (other.is_rewrite) return;
    if (!room_.has_held(other, turn_)) nodes_.insert(other.node.value);
    is_second_slow_node_ |=
        is_alike && other.node != own_.node && !room_.has_held(other, kPromisedBound);
  }

  [[nodiscard]] bool exceeds_all(uint64_t limit) const {
    return all_.bytes() > std::max(limit, std::min(all_.second_largest(), largest_lagging_));
  }
  [[nodiscard]] bool exceeds_share(uint64_t limit) const { return alike_.bytes() > limit / 2; }
  [[nodiscard]] bool has_turn() const {
    return own_.is_rewrite || room_.context_.can_link_all_ranks() ||
           (nodes_.size() <= kMostWritingNodes && !is_second_slow_node_);
  }
  [[nodiscard]] bool fits(uint64_t limit) const {
    return has_turn() && !exceeds_all(limit) && !exceeds_share(limit);
  }

 private:
  // The bytes of some blocks, without the largest.
  class BesideLargest {
   public:
    void add(uint64_t bytes) {
      sum_ += bytes;
      second_largest_ = std::clamp(bytes, second_largest_, largest_);
      largest_ = std::max(largest_, bytes);
    }
    [[nodiscard]] uint64_t bytes() const { return sum_ - largest_; }
    [[nodiscard]] uint64_t second_largest() const { return second_largest_; }

   private:
    uint64_t sum_ = 0;
    uint64_t largest_ = 0;
    uint64_t second_largest_ = 0;
  };

  void add_to_all(const Entry& entry) {
    all_.add(entry.bytes);
    if (room_.lagging_.contains(entry.node)) {
      largest_lagging_ = std::max(largest_lagging_, entry.bytes);
    }
  }

  const BlockRoom& room_;
  const Entry& own_;
  bool is_slow_;
  Duration turn_;
  BesideLargest all_;
  BesideLargest alike_;
  uint64_t largest_lagging_ = 0;
  absl::flat_hash_set<uint32_t> nodes_;
  bool is_second_slow_node_ = false;  // Two of those would leave no turn for a healthy one.
};

BlockRoom::Ticket BlockRoom::ask(const Request& request, uint64_t bytes, uint64_t limit) {
  const WriteId id = request.write_id();
  for (const Entries* entries : {&granted_, &waiting_}) {
    const auto found = entries->find(id);
    if (found != entries->end() && !kHasEnded(*found)) return found->second.place.lock();
  }
  const auto place = std::make_shared<Place>();
  const Entry& entry = waiting_[id] = {.place = place,
                                       .node = context_.layout().node_of(request.path.origin.rank),
                                       .bytes = bytes,
                                       .began = is_rewrite(id) ? Time::min() : request.began,
                                       .is_rewrite = is_rewrite(id),
                                       .grants_before = grants_};
  // Room that has just come free is for those that waited, at the next review.
  if (std::ranges::none_of(granted_, kHasEnded) && may_begin(entry, limit)) grant(id);
  return place;
}

bool BlockRoom::is_slow(NodeId node) const {
  const auto found = slow_until_.find(node);
  return found != slow_until_.end() && context_.now < found->second;
}

bool BlockRoom::has_held(const Entry& entry, Duration time) const {
  return context_.now - time >= entry.granted_at;
}

BlockRoom::Load BlockRoom::load_beside(const Entry& entry) const {
  Load load(*this, entry);
  for (const auto& [id, other] : granted_) load.add(other);
  return load;
}

// Each block that waits must fit beside all that pass it. So it waits only for older ones, and for
// those that were under way when it came.
bool BlockRoom::may_pass(const Entry& entry, const Entry& older, uint64_t limit) const {
  Load load(*this, older);
  for (const auto& [id, other] : granted_) {
    if (other.began >= older.began && other.grants_before >= older.grants_before) load.add(other);
  }
  load.add(entry);
  return load.has_turn() && !load.exceeds_all(limit) &&
         !(load.has_same_share(entry) && load.exceeds_share(limit));
}

bool BlockRoom::may_begin(const Entry& entry, uint64_t limit) const {
  return load_beside(entry).fits(limit) && std::ranges::all_of(waiting_, [&](const auto& each) {
           const Entry& passed = each.second;
           return passed.began >= entry.began || kHasEnded(each) || may_pass(entry, passed, limit);
         });
}

void BlockRoom::grant(WriteId id) {
  Entry& entry = granted_.insert(waiting_.extract(id)).position->second;
  entry.granted_at = context_.now;
  entry.grants_before = grants_++;
  entry.place.lock()->is_granted = true;
}

// Returns whether any room has come free.
bool BlockRoom::forget_ended() {
  const Time now = context_.now;
  const auto has_ended = [&](const auto& each) {
    if (!kHasEnded(each)) return false;
    slow_until_[each.second.node] = has_held(each.second, kSlowBlock) ? now + kExpectedBack : now;
    return true;
  };
  if (std::erase_if(granted_, has_ended) == 0) return false;
  std::erase_if(slow_until_, [&](const auto& each) { return now >= each.second; });
  return true;
}

void BlockRoom::find_lagging() {
  lagging_.clear();
  for (const auto& [node, until] : slow_until_) {
    if (context_.now < until) lagging_.insert(node);
  }
  for (const auto& [id, entry] : granted_) {
    if (has_held(entry, kSlowBlock)) lagging_.insert(entry.node);
  }
}

bool BlockRoom::grant_by_age(uint64_t limit) {
  std::vector<std::pair<Time, WriteId>> line;
  line.reserve(waiting_.size());
  for (const auto& [id, entry] : waiting_) line.emplace_back(entry.began, id);
  std::ranges::sort(line);
  for (const auto& [began, id] : line) {
    if (may_begin(waiting_.at(id), limit)) grant(id);
  }
  return waiting_.size() < line.size();
}

// Only a put with retry_for holds a place for longer than a call lasts. Cancelled, it starts again
// with its age, as that of a slow node. The oldest is spared, so that each ends in its turn.
bool BlockRoom::recall_if_needed(uint64_t limit) {
  std::vector<const Entry*> overdue;
  for (const auto& [id, entry] : granted_) {
    if (entry.place.lock()->is_recalled) return false;
    if (!entry.is_rewrite && has_held(entry, kPromisedBound)) overdue.push_back(&entry);
  }
  const auto lacks_only_their_bytes = [&](const auto& each) {
    const Load load = load_beside(each.second);
    return !is_slow(each.second.node) && load.exceeds_all(limit) && !load.exceeds_share(limit);
  };
  if (overdue.size() < 2 || std::ranges::none_of(waiting_, lacks_only_their_bytes)) return false;
  context_.count("block_place_recalled");
  std::ranges::max(overdue, {}, &Entry::began)->place.lock()->is_recalled = true;
  return true;
}

Time BlockRoom::review(uint64_t limit) {
  const Time now = context_.now;
  const bool has_grown = std::exchange(reviewed_limit_, limit) < limit;
  if (forget_ended() || has_grown || now >= review_at_) {
    review_at_ = now + kPlaceReviewPeriod;
    std::erase_if(waiting_, kHasEnded);
    find_lagging();
    const bool has_granted = grant_by_age(limit);
    if (recall_if_needed(limit) || has_granted) return now;
  }
  return waiting_.empty() ? kNever : review_at_;
}

}  // namespace holdfast::core
