#include "replication/block_room.h"

#include <algorithm>

namespace holdfast::core {

BlockRoom::Ticket BlockRoom::ask(const Request& request, uint64_t bytes, uint64_t limit) {
  const WriteId id = request.write_id();
  for (const Places* places : {&granted_, &waiting_}) {
    const auto found = places->find(id);
    if (found != places->end() && !found->second.expired()) return found->second.lock();
  }
  const auto place = std::make_shared<Place>(Place{request.path.origin, bytes, request.began});
  // Room that has just come free is for those that waited, at the next review.
  const bool is_settled =
      std::ranges::none_of(granted_, &std::weak_ptr<Place>::expired, &Places::value_type::second);
  place->is_granted = is_settled && fits(*place, limit);
  (place->is_granted ? granted_ : waiting_)[id] = place;
  return place;
}

bool BlockRoom::fits(const Place& place, uint64_t limit) const {
  uint64_t sum = place.bytes;
  uint64_t largest = place.bytes;
  bool has_another = false;
  for (const auto& [id, granted] : granted_) {
    const Ticket other = granted.lock();
    sum += other->bytes;
    largest = std::max(largest, other->bytes);
    has_another = has_another || other->origin == place.origin;
  }
  return sum - largest <= (has_another ? limit / 2 : limit);
}

bool BlockRoom::review(uint64_t limit) {
  const auto has_ended = [](const auto& each) { return each.second.expired(); };
  if (std::erase_if(granted_, has_ended) == 0) return false;
  std::erase_if(waiting_, has_ended);
  std::vector<std::pair<Time, WriteId>> line;
  line.reserve(waiting_.size());
  for (const auto& [id, place] : waiting_) line.emplace_back(place.lock()->began, id);
  std::ranges::sort(line);
  const size_t before = granted_.size();
  for (const auto& [began, id] : line) {
    const std::shared_ptr<Place> place = waiting_.at(id).lock();
    place->is_granted = fits(*place, limit);
    if (place->is_granted) granted_.insert(waiting_.extract(id));
  }
  return granted_.size() > before;
}

}  // namespace holdfast::core
