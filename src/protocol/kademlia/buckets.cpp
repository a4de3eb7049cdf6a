#include "protocol/kademlia/buckets.h"

#include <algorithm>

#include "protocol/kademlia/scatter.h"

namespace holdfast::core {
namespace {

constexpr Rank kNobody{UINT32_MAX};

}  // namespace

Buckets::Buckets(const Layout& layout, Rank self, Digits digits)
    : layout_(layout),
      own_id_(layout.id_of(self)),
      own_place_(layout.place_of(self)),
      digits_(digits),
      home_(layout.root()) {
  Bucket empty;
  empty.fill(kNobody);
  buckets_.assign(first_at(digits.count), empty);
  for (uint32_t level = 0; level < digits.count; ++level) {
    const Block own = digits.block_of(layout, self, level + 1);
    seed(level, own, home_, digits.bits);
    home_ = own;
  }
}

void Buckets::seed(uint32_t level, Block own, Block block, uint32_t bits_left) {
  if (bits_left > 0 && block.size() > 1) {
    seed(level, own, layout_.half(block, false), bits_left - 1);
    seed(level, own, layout_.half(block, true), bits_left - 1);
    return;
  }
  if (block.contains(own_place_)) return;
  const std::span<const Rank> ranks = ranks_in(block);
  Bucket& bucket = buckets_[first_at(level) + digits_.digit(layout_.id_of(ranks[0]), level)];
  const uint32_t preferred =
      layout_.mirror(own_place_, own, block, (level + 1) * digits_.bits) - block.begin;
  bucket[0] = ranks[preferred];
  // Each rank starts its spares somewhere else, so that a lost contact's traffic spreads over the
  // block. They are neighbours by ID, and so mostly in different domains.
  uint32_t spare = scatter((uint64_t{block.begin} << 32) | own_place_, block.size());
  for (uint32_t slot = 1; slot < std::min(kContacts, block.size());) {
    if (spare != preferred) bucket[slot++] = ranks[spare];
    if (++spare == block.size()) spare = 0;
  }
}

std::span<const Rank> Buckets::contacts(uint32_t index) const {
  const Bucket& bucket = buckets_[index];
  return {bucket.begin(), std::ranges::find(bucket, kNobody)};
}

std::span<const Rank> Buckets::population(uint32_t index) const {
  return ranks_in(digits_.block_of(layout_, buckets_[index][0], level_of(index) + 1));
}

void Buckets::offer(Rank rank, absl::FunctionRef<bool(Rank)> is_up) {
  const uint32_t index = index_of(rank);
  if (index == count()) return;
  Bucket& bucket = buckets_[index];
  // A bucket with an empty slot has its whole population, so it returns here.
  if (std::ranges::find(bucket, rank) != bucket.end()) return;
  auto* const vacant = std::find_if_not(bucket.begin() + 1, bucket.end(), is_up);
  if (vacant != bucket.end()) *vacant = rank;
}

}  // namespace holdfast::core
