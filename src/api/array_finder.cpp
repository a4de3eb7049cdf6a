#include "api/array_finder.h"

#include "peer/peer.h"
#include "recipes/uploads.h"
#include "storage/table.h"

namespace holdfast::core {
namespace {

// The rank stands still during each walk.
constexpr size_t kKeysPerWalk = 1024;
constexpr size_t kMostWalks = 128;

}  // namespace

std::vector<std::string> ArrayFinder::find_more() {
  if (ranges_.empty()) {
    const Member self = rank_.self();
    rank_.inspect([&](const Peer& peer) { begin_round(peer.view(), self); });
  }
  std::vector<std::string> found;
  for (size_t walks = 0; walks < kMostWalks && !ranges_.empty(); ++walks) {
    rank_.inspect([&](const Peer& peer) { walk_on(peer, found); });
  }
  return found;
}

void ArrayFinder::begin_round(const View& view, Member self) {
  // A restore may bring an array's chunks before its key, which would then seem to be erased.
  if (view.restoring()) return;
  ranges_ = view.ranges_of(self);
  std::erase_if(ranges_, [&](RangeId range) { return view.primary(range) != self; });
}

void ArrayFinder::walk_on(const Peer& peer, std::vector<std::string>& found) {
  const std::string from = std::exchange(next_key_, {});
  if (const Table* table = peer.table(ranges_.back())) {
    size_t walked = 0;
    table->walk(Cursor::at(from), [&](uint64_t /*position*/, const Row& row) {
      if (++walked > kKeysPerWalk) {
        next_key_ = row.key();
      } else if (const auto array = Uploads::array_of(row.key())) {
        found.emplace_back(*array);
      }
      return walked <= kKeysPerWalk;
    });
  }
  if (next_key_.empty()) ranges_.pop_back();
}

}  // namespace holdfast::core
