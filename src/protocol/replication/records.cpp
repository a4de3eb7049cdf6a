#include "protocol/replication/records.h"

#include <algorithm>

namespace holdfast::core {

const WriteResult* Records::find(const WriteId& id) const {
  const auto found = origins_.find(id.origin.rank);
  if (found == origins_.end() || found->second.incarnation != id.origin.incarnation) return nullptr;
  const auto* result = found->second.lower_bound(id.number);
  const bool known = result != found->second.results.end() && result->first == id.number;
  return known ? &result->second : nullptr;
}

bool Records::is_stale(const WriteId& id) const {
  const auto found = origins_.find(id.origin.rank);
  return found != origins_.end() && std::tie(id.origin.incarnation, id.number) <
                                        std::tie(found->second.incarnation, found->second.released);
}

void Records::add(const Entry& entry) {
  Origin& origin = origins_[entry.id.origin.rank];
  if (entry.id.origin.incarnation < origin.incarnation) return;
  if (entry.id.origin.incarnation > origin.incarnation) origin = {entry.id.origin.incarnation};
  origin.released = std::max(origin.released, entry.released);
  origin.results.erase(origin.results.begin(), origin.lower_bound(origin.released));
  if (is_rewrite(entry.id)) return;  // It has released itself.
  origin.results.emplace(origin.lower_bound(entry.id.number), entry.id.number, entry.result);
  if (origin.results.size() == 1) origin.results.shrink_to_fit();
}

void Records::add_earlier(const OriginImage& image) {
  Origin& origin = origins_[image.origin.rank];
  if (image.origin.incarnation < origin.incarnation) return;
  if (image.origin.incarnation > origin.incarnation) origin = {image.origin.incarnation};
  for (const auto& [number, result] : image.results) {
    if (number < origin.released) continue;
    origin.results.emplace(origin.lower_bound(number), number, result);
  }
  origin.released = std::max(origin.released, image.released);
}

size_t Records::size() const {
  size_t results = 0;
  for (const auto& [rank, origin] : origins_) results += origin.results.size();
  return results;
}

std::vector<OriginImage> Records::image() const {
  std::vector<OriginImage> image;
  image.reserve(origins_.size());
  for (const auto& [rank, origin] : origins_) {
    image.push_back({{rank, origin.incarnation},
                     origin.released,
                     {origin.results.begin(), origin.results.end()}});
  }
  std::ranges::sort(image, {}, &OriginImage::origin);
  return image;
}

}  // namespace holdfast::core
