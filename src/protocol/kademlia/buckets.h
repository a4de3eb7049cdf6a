#pragma once

#include <span>
#include <vector>

#include "protocol/kademlia/digits.h"

namespace holdfast::core {

// One rank's contacts. For each digit, and each value of it but the rank's own, a bucket has up
// to k of the ranks that share the earlier digits and have that value. The ranks that share all
// digits are the home block, and all of them are contacts.
class Buckets {
 public:
  static constexpr uint32_t kContacts = 4;  // k: the preferred contact, and spares.

  Buckets(const Layout& layout, Rank self, Digits digits);

  [[nodiscard]] const Digits& digits() const { return digits_; }
  [[nodiscard]] uint32_t count() const { return static_cast<uint32_t>(buckets_.size()); }
  // The bucket that `rank` belongs in, or count() for one of the home block.
  [[nodiscard]] uint32_t index_of(Rank rank) const {
    const KademliaId id = layout_.id_of(rank);
    const uint32_t level = digits_.level(own_id_, id);
    return level == digits_.count ? count() : first_at(level) + digits_.digit(id, level);
  }
  [[nodiscard]] uint32_t first_at(uint32_t level) const { return level << digits_.bits; }
  [[nodiscard]] uint32_t level_of(uint32_t index) const { return index >> digits_.bits; }

  // The preferred contact comes first. Empty if no rank belongs in the bucket.
  [[nodiscard]] std::span<const Rank> contacts(uint32_t index) const;
  // Every rank that belongs in a bucket that is not empty.
  [[nodiscard]] std::span<const Rank> population(uint32_t index) const;
  [[nodiscard]] std::span<const Rank> home() const { return ranks_in(home_); }  // Includes self.

  // Takes `rank` in place of a spare that is not up, if there is one. The preferred contact is
  // never evicted, so links are symmetric again as soon as it returns.
  void offer(Rank rank, absl::FunctionRef<bool(Rank)> is_up);

 private:
  using Bucket = std::array<Rank, kContacts>;

  void seed(uint32_t level, Block own, Block block, uint32_t bits_left);
  [[nodiscard]] std::span<const Rank> ranks_in(Block block) const {
    return std::span(layout_.by_id()).subspan(block.begin, block.size());
  }

  const Layout& layout_;
  KademliaId own_id_;
  uint32_t own_place_;
  Digits digits_;
  Block home_;
  std::vector<Bucket> buckets_;
};

}  // namespace holdfast::core
