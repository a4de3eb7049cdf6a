#include "replication/block_room.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace holdfast::core {
namespace {

// A block that keeps its place for this long is slow. Writers aim for half of it.
constexpr Duration kSlowBlock = kAmpleTime;
// In a large job all writers end up waiting for the slowest crew. If it began all their blocks, it
// would finish none. See journal/crowded-crews.md.
constexpr size_t kMostWritingNodes = 2;

// The bytes of some blocks, without the largest.
class BesideLargest {
 public:
  void add(uint64_t bytes) {
    sum_ += bytes;
    largest_ = std::max(largest_, bytes);
  }
  [[nodiscard]] uint64_t bytes() const { return sum_ - largest_; }

 private:
  uint64_t sum_ = 0;
  uint64_t largest_ = 0;
};

constexpr auto kHasEnded = [](const auto& each) { return each.second.place.expired(); };

}  // namespace

BlockRoom::Ticket BlockRoom::ask(const Request& request, uint64_t bytes, uint64_t limit) {
  const WriteId id = request.write_id();
  for (const Entries* entries : {&granted_, &waiting_}) {
    const auto found = entries->find(id);
    if (found != entries->end() && !kHasEnded(*found)) return found->second.place.lock();
  }
  const NodeId node = context_.layout().node_of(request.path.origin.rank);
  const auto place = std::make_shared<Place>(Place{node, bytes, request.began});
  // Room that has just come free is for those that waited, at the next review.
  place->is_granted = std::ranges::none_of(granted_, kHasEnded) && fits(*place, limit);
  (place->is_granted ? granted_ : waiting_)[id] = {place, node, context_.now};
  return place;
}

bool BlockRoom::fits(const Place& place, uint64_t limit) const {
  BesideLargest all;
  all.add(place.bytes);
  BesideLargest alike = all;
  const bool is_slow = slow_until_.contains(place.node);
  absl::flat_hash_set<uint32_t> nodes = {place.node.value};
  bool is_second_slow_node = false;  // Two of those would leave no place for a healthy one.
  for (const auto& [id, entry] : granted_) {
    const uint64_t bytes = entry.place.lock()->bytes;
    all.add(bytes);
    nodes.insert(entry.node.value);
    const bool are_both_slow = is_slow && slow_until_.contains(entry.node);
    if (entry.node == place.node || are_both_slow) alike.add(bytes);
    is_second_slow_node |= are_both_slow && entry.node != place.node;
  }
  const bool is_crowded = nodes.size() > kMostWritingNodes || is_second_slow_node;
  if (is_crowded && !context_.can_link_all_ranks()) return false;
  return all.bytes() <= limit && alike.bytes() <= limit / 2;
}

// Returns whether any room has come free.
bool BlockRoom::forget_ended() {
  const Time now = context_.now;
  const auto has_ended = [&](const auto& each) {
    if (!kHasEnded(each)) return false;
    const Entry& entry = each.second;
    slow_until_[entry.node] = now >= entry.granted_at + kSlowBlock ? now + kExpectedBack : now;
    return true;
  };
  if (std::erase_if(granted_, has_ended) == 0) return false;
  std::erase_if(slow_until_, [&](const auto& each) { return now >= each.second; });
  return true;
}

bool BlockRoom::review(uint64_t limit) {
  const bool has_grown = std::exchange(reviewed_limit_, limit) < limit;
  if (!forget_ended() && !has_grown) return false;
  std::erase_if(waiting_, kHasEnded);
  std::vector<std::pair<Time, WriteId>> line;
  line.reserve(waiting_.size());
  for (const auto& [id, entry] : waiting_) line.emplace_back(entry.place.lock()->began, id);
  std::ranges::sort(line);
  const size_t before = granted_.size();
  for (const auto& [began, id] : line) {
    Entry& entry = waiting_.at(id);
    const std::shared_ptr<Place> place = entry.place.lock();
    place->is_granted = fits(*place, limit);
    entry.granted_at = context_.now;
    if (place->is_granted) granted_.insert(waiting_.extract(id));
  }
  return granted_.size() > before;
}

}  // namespace holdfast::core
