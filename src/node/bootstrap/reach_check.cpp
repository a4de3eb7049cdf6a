#include "node/bootstrap/reach_check.h"

#include <absl/container/flat_hash_set.h>

#include "node/runtime/socket.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxCheckedHosts = 16;

}  // namespace

ReachCheck::ReachCheck(StartContext& start, const Secret& secret, const View& view,
                       const Address& own, std::span<const Rank> absent)
    : start_(start), secret_(secret) {
  // Counting on from this rank gives each host other targets.
  const uint32_t size = view.layout().size();
  absl::flat_hash_set<decltype(Address::ip)> seen{own.ip};
  std::vector<Rank> hosts;
  for (uint32_t step = 1; step < size; ++step) {
    const Rank rank{(start.config.rank + step) % size};
    if (std::ranges::binary_search(absent, rank)) continue;
    if (view.is_up(rank) && seen.insert(view.state(rank).address.ip).second) hosts.push_back(rank);
  }
  checked_ = std::min(hosts.size(), kMaxCheckedHosts);
  for (size_t index = 0; index < checked_; ++index) {
    const Rank rank = hosts[index * hosts.size() / checked_];
    targets_.push_back({view.member(rank), view.state(rank).address});
  }
}

void ReachCheck::dial() {
  for (Target& target : targets_) {
    if (target.channel && !target.channel->ended()) continue;
    target.channel = start_.dial(secret_, Purpose::kProbe, target.member, target.address);
  }
}

bool ReachCheck::passed() {
  std::erase_if(targets_, [](const Target& target) {
    return target.channel && has_ip(remote_address(target.channel->socket()));
  });
  return targets_.empty();
}

}  // namespace holdfast::core
