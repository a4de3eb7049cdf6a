#include "client/recipes/strays.h"

#include "protocol/membership/view/thin_ranks.h"

namespace holdfast::core {

Time Strays::awaited_until(const Crew& crew, Rank rank, Time now) {
  const Stranding* stranding = crew.stranding_of(rank);
  if (stranding == nullptr) return Time::min();
  const std::scoped_lock lock(mutex_);
  const Sighting first{stranding->since, now};
  Sighting& seen = sightings_.try_emplace(stranding->node, first).first->second;
  if (seen.down_since < stranding->since) seen = first;
  return seen.at + (stranding->is_silent ? kTimeToLeaveSilentNode : kTimeToClaimStrays);
}

}  // namespace holdfast::core
