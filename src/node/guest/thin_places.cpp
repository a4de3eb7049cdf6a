#include "node/guest/thin_places.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "node/guest/guest_write_ids.h"
#include "node/runtime/listener.h"

namespace holdfast::core {
namespace {

constexpr size_t kMostThinPlaces = GuestWriteIds::kMostGrants * 9 / 10;

size_t thin_ranks_beside(const Numbering& numbering, Rank storer) {
  if (!numbering.has_thin_ranks()) return 0;
  const uint32_t node = numbering.node_of(storer);
  return numbering.first_thin_of(node + 1).value - numbering.first_thin_of(node).value;
}

}  // namespace

size_t places_for_thin_ranks(const Numbering& numbering, Rank storer) {
  return std::min({thin_ranks_beside(numbering, storer), socket_allowance() / 2, kMostThinPlaces});
}

void check_thin_ranks_fit(const Numbering& numbering, Rank storer) {
  const size_t survivors = std::max(numbering.storers_per_node, 2U) - 1;
  const size_t share = (thin_ranks_beside(numbering, storer) + survivors - 1) / survivors;
  const size_t places = places_for_thin_ranks(numbering, storer);
  if (share <= places) return;
  throw StartError(fmt::format(
      "a storer may have to serve {} thin ranks, and has places for {}; raise HOLDFAST_STORERS{}",
      share, places,
      share > kMostThinPlaces ? "" : fmt::format(", or `ulimit -n` to {} or more", 3 * share + 1)));
}

}  // namespace holdfast::core
