#pragma once

#include <algorithm>
#include <deque>

#include "wire/guest_names.h"
#include "wire/packet.h"

namespace holdfast::core {

// Gives out the IDs under which a rank's guests write.
//
// A range keeps the results of recent writes for each origin, so a new origin for every guest would
// grow without bound. Instead a rank lends a few again and again. Each grant of one starts at a
// higher write number, which releases the results of the grant before. So an origin rests for
// kMostGrants grants after it has been given back, however many are outstanding.
class GuestWriteIds {
 public:
  static constexpr uint32_t kMostGrants = 1000;

  // Fewer than kMostGrants may be outstanding. The job has `ranks`.
  WriteIdGrant issue(Member gateway, uint32_t ranks) {
    ++grants_;
    // Only a job of over 500,000 ranks has fewer names than the rest needs.
    const uint32_t most = std::min(2 * kMostGrants, guest_names_per_rank(ranks) / kNameSets);
    if (!resting_.empty() && (resting_.front().until <= grants_ || names_ == most)) {
      const WriteId first = resting_.front().next;
      resting_.pop_front();
      return {first};
    }
    // A restarted rank uses another set of names, as the guests of the process that died may have
    // writes to settle.
    const uint32_t set = gateway.incarnation.value % kNameSets;
    return {{{guest_name(gateway.rank, set * most + names_++, ranks), gateway.incarnation}}};
  }

  void give_back(const WriteIdGrant& grant) {
    resting_.push_back(
        {{grant.first.origin, grant.first.number + WriteIdGrant::kWrites}, grants_ + kMostGrants});
  }

 private:
  static constexpr uint32_t kNameSets = 4;
  static_assert(guest_names_per_rank(kMaxRanks) / kNameSets >= kMostGrants);

  struct Resting {
    WriteId next;
    uint64_t until = 0;  // In grants.
  };

  uint64_t grants_ = 0;
  uint32_t names_ = 0;
  std::deque<Resting> resting_;
};

}  // namespace holdfast::core
