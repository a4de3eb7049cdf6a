#include "protocol/kademlia/router.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "protocol/kademlia/scatter.h"

namespace holdfast::core {
namespace {

// Long enough for a view to suspend a dead contact. A live one is then simply tried again.
constexpr Duration kLostLinkMemory = std::chrono::seconds(1);
constexpr size_t kMaxLostLinks = 64;
constexpr size_t kDetours = 8;
// By then the links to the next contacts have been opened.
constexpr Duration kFailoverLength = std::chrono::seconds(3);

}  // namespace

Router::Router(const Layout& layout, Rank self, uint32_t link_budget, RouterHost& host,
               uint32_t spare_links)
    : layout_(layout.at_launch()),
      self_(self),
      host_(host),
      buckets_(layout_, self, Digits::choose(layout_, link_budget)),
      walk_routes_(layout_, self, buckets_, link_budget, spare_links),
      sweep_again_from_(buckets_.count()) {}

bool Router::is_usable(Rank rank) const {
  if (!host_.is_up(rank)) return false;
  const auto lost = std::ranges::find(lost_links_, rank, &LostLink::rank);
  return lost == lost_links_.end() || lost->until <= host_.now();
}

// A contact whose link is open goes first. So a rank that returns takes its routes back one by one,
// as its links open, and no call waits for those dials.
std::optional<Rank> Router::best_contact(uint32_t bucket) const {
  std::optional<Rank> first;
  std::optional<Rank> slow;
  for (const Rank rank : buckets_.contacts(bucket)) {
    if (!is_usable(rank)) continue;
    if (is_avoided(rank)) {
      if (!slow) slow = rank;
    } else if (host_.is_linked(rank)) {
      return rank;
    } else if (!first) {
      first = rank;
    }
  }
  return first ? first : slow;
}

bool Router::is_avoided(Rank rank) const {
  const auto found = avoided_until_.find(rank);
  return found != avoided_until_.end() && host_.now() < found->second;
}

void Router::avoid(Rank rank, Time until) {
  std::erase_if(avoided_until_, [&](const auto& each) { return each.second <= host_.now(); });
  const uint32_t bucket = buckets_.index_of(rank);
  if (bucket != buckets_.count() && std::ranges::count(buckets_.contacts(bucket), rank) > 0) {
    avoided_until_[rank] = until;
  }
}

// Every contact of the target's bucket shares one more digit with it, so routes cannot loop,
// whatever each hop believes about who is up.
Rank Router::next_hop(Rank target, uint32_t choice) const {
  Rank usual = target;
  if (const uint32_t bucket = buckets_.index_of(target); bucket != buckets_.count()) {
    usual = best_contact(bucket).value_or(target);
  }
  return choice == 0 || target == self_ ? usual : other_hop(target, usual, choice);
}

Rank Router::first_hop(Rank target, uint32_t choice) const {
  const Rank usual = next_hop(target, choice);
  if (target != self_ && !host_.is_up(self_) && !host_.is_linked(usual)) {
    return open_hop(choice).value_or(usual);
  }
  if (choice > 0 || host_.now() >= last_down_ + kFailoverLength || host_.is_linked(usual) ||
      buckets_.index_of(target) == buckets_.count()) {
    return usual;
  }
  const auto home = buckets_.home();
  const uint32_t first = scatter((uint64_t{self_.value} << 32) | target.value, home.size());
  for (size_t i = 0; i < std::min(home.size(), kDetours); ++i) {
    const Rank rank = home[(first + i) % home.size()];
    if (rank != self_ && is_usable(rank) && host_.is_linked(rank) &&
        host_.is_up(buckets_.digits().preferred_hop(layout_, rank, target))) {
      return rank;
    }
  }
  return usual;
}

// No route leads through a suspended rank, so any contact will do for its first hop.
std::optional<Rank> Router::open_hop(uint32_t choice) const {
  std::vector<Rank> open;
  const auto is_open = [&](Rank rank) { return is_usable(rank) && host_.is_linked(rank); };
  std::ranges::copy_if(buckets_.home(), std::back_inserter(open), is_open);
  for (uint32_t bucket = 0; bucket < buckets_.count(); ++bucket) {
    std::ranges::copy_if(buckets_.contacts(bucket), std::back_inserter(open), is_open);
  }
  if (open.empty()) return std::nullopt;
  return open[(scatter(self_.value, open.size()) + choice) % open.size()];
}

Rank Router::other_hop(Rank target, Rank usual, uint32_t choice) const {
  // Cables and switches fail for a whole node or domain, so a hop that shares one with either end
  // of the suspect link is tried later.
  const auto shared_hardware = [&](Rank rank) {
    int shared = 0;
    for (const Rank end : {self_, usual}) {
      shared += layout_.node_of(rank) == layout_.node_of(end) ? 4 : 0;
      shared += layout_.domain_of(rank) == layout_.domain_of(end) ? 2 : 0;
    }
    return shared;
  };
  absl::InlinedVector<std::pair<int, Rank>, kDetours> hops;
  const auto consider = [&](std::span<const Rank> ranks, uint32_t first, int extra_hop) {
    for (size_t i = 0; i < ranks.size() && hops.size() < kDetours; ++i) {
      const Rank rank = ranks[(first + i) % ranks.size()];
      if (rank != usual && is_usable(rank) && route_avoids(rank, target, usual)) {
        hops.emplace_back(shared_hardware(rank) + extra_hop, rank);
      }
    }
  };
  const uint32_t bucket = buckets_.index_of(target);
  if (bucket != buckets_.count()) consider(buckets_.contacts(bucket), 0, 0);
  // Ranks start at different places, or all retries after a failure would meet at one relay.
  const auto home = buckets_.home();
  consider(home, scatter((uint64_t{self_.value} << 32) | target.value, home.size()), 1);
  for (uint32_t other = buckets_.count(); other-- > 0 && hops.size() < kDetours;) {
    if (other != bucket) consider(buckets_.contacts(other), 0, 1);
  }
  // A retry most often means congestion, and a dial would add to it.
  const auto is_cold = [&](const auto& hop) { return !host_.is_linked(hop.second); };
  if (!std::ranges::all_of(hops, is_cold)) {
    hops.erase(std::remove_if(hops.begin(), hops.end(), is_cold), hops.end());
  }
  if (hops.empty()) return usual;
  std::ranges::stable_sort(hops, {}, [](const auto& hop) { return hop.first; });
  return hops[(choice - 1) % hops.size()].second;
}

// Preferred contacts are symmetric, so a detour often leads straight back to where it began.
bool Router::route_avoids(Rank first, Rank target, Rank avoided) const {
  for (Rank at = first; at != target; at = buckets_.digits().preferred_hop(layout_, at, target)) {
    if (at == self_ || at == avoided) return false;
  }
  return true;
}

std::vector<Rank> Router::neighbours() const {
  std::vector<Rank> ranks;
  for (uint32_t bucket = 0; bucket < buckets_.count(); ++bucket) {
    const auto contacts = buckets_.contacts(bucket);
    const auto found = std::ranges::find_if(contacts, up());
    if (found != contacts.end()) ranks.push_back(*found);
  }
  for (const Rank rank : buckets_.home()) {
    if (rank != self_ && host_.is_up(rank)) ranks.push_back(rank);
  }
  return ranks;
}

// A level counts the leading ID bits that the sender has dealt with, and not digits, so that ranks
// with different link budgets still divide the job between them.
void Router::spread(uint32_t level, absl::FunctionRef<bool(Rank)> wanted,
                    absl::FunctionRef<void(Rank, uint32_t)> visit) const {
  if (level >= kLastLevel) return;
  const auto is_covered = [&](Rank rank) {
    const uint64_t apart = distance(layout_.id_of(rank), layout_.id_of(self_));
    return std::cmp_greater_equal(std::countl_zero(apart), level);
  };
  const uint32_t bits = buckets_.digits().bits;
  for (uint32_t bucket = buckets_.first_at(level / bits); bucket < buckets_.count(); ++bucket) {
    const auto contacts = buckets_.contacts(bucket);
    if (contacts.empty() || !is_covered(contacts.front())) continue;
    if (std::ranges::none_of(buckets_.population(bucket), wanted)) continue;
    std::optional<Rank> contact = best_contact(bucket);
    if (!contact) {
      // The view that empties a bucket is itself spread from here, before any refill can run.
      const auto population = buckets_.population(bucket);
      const auto found = std::ranges::find_if(population, up());
      if (found != population.end()) contact = *found;
    }
    if (contact) visit(*contact, (buckets_.level_of(bucket) + 1) * bits);
  }
  for (const Rank rank : buckets_.home()) {
    if (rank != self_ && is_covered(rank) && host_.is_up(rank) && wanted(rank))
      visit(rank, kLastLevel);
  }
}

void Router::on_link_lost(Rank rank) {
  const Time now = host_.now();
  std::erase_if(lost_links_,
                [&](const LostLink& lost) { return lost.rank == rank || lost.until <= now; });
  if (lost_links_.size() == kMaxLostLinks) lost_links_.erase(lost_links_.begin());
  lost_links_.push_back({rank, now + kLostLinkMemory});
  for (auto& [number, search] : searches_) {
    search.lookup.on_link_lost(rank);
    searches_due_ = now;
  }
}

}  // namespace holdfast::core
