#pragma once

#include <bitset>

#include "wire/packet.h"

namespace holdfast::core {

// Gives out the IDs under which a rank's guests write.
//
// A range keeps the results of recent writes for each origin, so a new origin for every guest would
// grow without bound. Instead a rank has kSlots origins to lend, numbered beyond any real rank.
// Each grant of a slot starts at a higher write number, which releases the results of the grant
// before. Slots are used in turn, so that those last as long as they can.
class GuestWriteIds {
 public:
  static constexpr uint32_t kSlots = 1000;

  // Fewer than kSlots grants may be outstanding.
  WriteIdGrant issue(Member gateway) {
    while (taken_[++turn_ % kSlots]) continue;
    const auto slot = static_cast<uint32_t>(turn_ % kSlots);
    taken_.set(slot);
    // A restarted rank uses another set of slots, as the guests of the process that died may have
    // writes to settle.
    const uint32_t set = gateway.incarnation.value % kSlotSets;
    const Rank name{(1 + set * kSlots + slot) * kMaxRanks + gateway.rank.value};
    return {{{name, gateway.incarnation}, turn_ / kSlots * WriteIdGrant::kWrites}};
  }

  void give_back(const WriteIdGrant& grant) {
    taken_.reset((grant.first.origin.rank.value / kMaxRanks - 1) % kSlots);
  }

 private:
  static constexpr uint32_t kSlotSets = 4;
  static_assert(uint64_t{1 + kSlotSets * kSlots} * kMaxRanks <= UINT32_MAX);

  uint64_t turn_ = 0;
  std::bitset<kSlots> taken_;
};

}  // namespace holdfast::core
