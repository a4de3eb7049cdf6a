#pragma once

#include <bitset>

#include "wire/packet.h"

namespace holdfast::core {

// The names under which a rank's guests write. Each is a desk, which the ranges take for a rank
// beyond the job's last. A desk's next pass releases the results of the one before, which bounds
// what the ranges keep, so desks are used in turn.
class GuestWriteIds {
 public:
  static constexpr uint32_t kDesks = 1000;

  // Needs a free desk.
  WriteIdGrant issue(Member gateway) {
    while (taken_[++turn_ % kDesks]) continue;
    const auto desk = static_cast<uint32_t>(turn_ % kDesks);
    taken_.set(desk);
    // A restart takes other desks, as the guests of the process that died have yet to settle.
    const uint32_t row = gateway.incarnation.value % kRows;
    const Rank name{(1 + row * kDesks + desk) * kMaxRanks + gateway.rank.value};
    return {{{name, gateway.incarnation}, turn_ / kDesks * WriteIdGrant::kWrites}};
  }

  void give_back(const WriteIdGrant& grant) {
    taken_.reset((grant.first.origin.rank.value / kMaxRanks - 1) % kDesks);
  }

 private:
  static constexpr uint32_t kRows = 4;
  static_assert(uint64_t{1 + kRows * kDesks} * kMaxRanks <= UINT32_MAX);

  uint64_t turn_ = 0;
  std::bitset<kDesks> taken_;
};

}  // namespace holdfast::core
