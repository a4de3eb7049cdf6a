#include "protocol/membership/view/seating.h"

#include <algorithm>

namespace holdfast::core {
namespace {

constexpr KademliaId kCouncilId{0};
constexpr size_t kFewestNodes = 3;

struct Candidate {
  size_t turn;  // How many candidates of the same node or domain come before this one.
  size_t order;
  Rank rank;
};

// Lists candidates so that every prefix is spread over the domains as evenly as can be.
std::vector<Candidate> candidates(const Layout& layout, std::span<const Rank> incumbents,
                                  absl::FunctionRef<bool(Rank)> eligible, bool share_nodes) {
  std::vector<Candidate> found;
  std::vector<size_t> in_node(layout.node_count());
  std::vector<size_t> in_domain(layout.domain_count());
  size_t domains = 0;
  const auto consider = [&](Rank rank) {
    size_t& node = in_node[layout.node_of(rank).value];
    size_t& domain = in_domain[layout.domain_of(rank).value];
    if (!eligible(rank) || (node > 0 && !share_nodes)) return;
    found.push_back({share_nodes ? node : domain, found.size(), rank});
    if (domain == 0) ++domains;
    ++node;
    ++domain;
  };
  for (const Rank rank : incumbents) consider(rank);
  layout.walk(kCouncilId, [&](Rank rank) {
    if (std::ranges::find(incumbents, rank) == incumbents.end()) consider(rank);
    return domains < kMaxSeats;
  });
  std::ranges::stable_sort(found, {}, &Candidate::turn);
  return found;
}

std::vector<Rank> first_seats(std::vector<Candidate> found, size_t seats) {
  found.resize(seats);
  std::ranges::sort(found, {}, &Candidate::order);
  std::vector<Rank> council;
  council.reserve(seats);
  for (const Candidate& candidate : found) council.push_back(candidate.rank);
  return council;
}

}  // namespace

std::vector<Rank> seat_council(const Layout& layout, std::span<const Rank> incumbents,
                               absl::FunctionRef<bool(Rank)> eligible) {
  auto found = candidates(layout, incumbents, eligible, false);
  if (found.size() < kFewestNodes) {
    found = candidates(layout, incumbents, eligible, true);
    return first_seats(found, std::min(found.size(), kFewestNodes));
  }
  const size_t most = std::min((found.size() - 1) | 1U, kMaxSeats);
  for (size_t seats = most; seats >= kFewestNodes; seats -= 2) {
    const size_t largest_share = found[seats - 1].turn + 1;
    if (seats - largest_share >= majority_of(seats)) return first_seats(found, seats);
  }
  return first_seats(found, most);
}

}  // namespace holdfast::core
