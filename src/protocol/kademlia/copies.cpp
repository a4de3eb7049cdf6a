#include "protocol/kademlia/copies.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "protocol/kademlia/odds.h"

namespace holdfast::core {
namespace {

// More copies cost every write, so they must shrink the fullest rank by this factor.
constexpr double kWorthwhileRelief = 1.5;

// A lower bound, to within 5%, on the ranges that the fullest rank holds.
double peak_load(const Layout& layout, uint32_t copies) {
  std::vector<double> ranks(layout.domain_count());
  for (Rank rank; rank.value < layout.size(); rank = rank.next()) {
    ++ranks[layout.domain_of(rank).value];
  }
  const uint32_t share = domain_share_for(layout, copies);
  for (double load = copies;; load *= 1.05) {
    double room = 0;  // Copies of each range that fit with no rank above `load`.
    for (DomainId domain; domain.value < ranks.size(); domain = domain.next()) {
      room += std::min<double>(std::min(share, layout.nodes_in(domain)),
                               load * ranks[domain.value] / layout.size());
    }
    if (room >= copies - 1e-6) return load;
  }
}

// With 4 copies in chassis of 64, 64, 64 and 1 nodes, the lone node holds every key. With 5, the
// share is 2, nobody is forced onto that node, and a lost chassis still leaves enough to serve.
uint32_t relieve_small_domains(const Layout& layout, uint32_t usual) {
  const auto survivors = [&](uint32_t copies) {
    return std::min(copies - domain_share_for(layout, copies), kHoldersToServe);
  };
  uint32_t best = usual;
  double best_load = peak_load(layout, usual);
  const uint32_t most = std::min<uint32_t>(kMaxCopies, layout.node_count());
  for (uint32_t copies = usual + 1; copies <= most && copies * kWorthwhileRelief < best_load;
       ++copies) {
    const double load = peak_load(layout, copies);
    if (load * kWorthwhileRelief < best_load && survivors(copies) >= survivors(usual)) {
      best = copies;
      best_load = load;
    }
  }
  return best;
}

}  // namespace

uint32_t choose_copies(const Layout& layout, uint32_t asked) {
  const uint32_t nodes = layout.node_count();
  if (asked == 0) return relieve_small_domains(layout, std::min(default_copies(nodes), nodes));
  // A job of one or two nodes has that many copies, and its views name that number.
  if (asked > kMaxCopies || asked < std::min(kMinCopies, nodes)) {
    throw std::invalid_argument(
        fmt::format("copies must be from {} to {}, not {}; leave HOLDFAST_COPIES unset to have "
                    "them chosen from the job's size",
                    kMinCopies, kMaxCopies, asked));
  }
  return std::min(asked, nodes);
}

uint32_t domain_share_for(const Layout& layout, uint32_t copies) {
  for (uint32_t share = 1;; ++share) {
    uint32_t room = 0;
    for (DomainId domain; domain.value < layout.domain_count(); domain = domain.next()) {
      room += std::min(share, layout.nodes_in(domain));
    }
    if (room >= copies) return share;
  }
}

}  // namespace holdfast::core
