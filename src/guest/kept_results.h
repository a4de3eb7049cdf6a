#pragma once

#include <map>
#include <vector>

#include "kademlia/layout.h"
#include "wire/packet.h"

namespace holdfast::core {

// A range keeps the results of a guest's writes until a later write releases them, so the last ones
// would stay after the guest has closed. This notes the ranges that may have more than a few.
class KeptResults {
 public:
  void note(const Call& write, const Layout& layout) {
    if (!write.author || write.author->id.number < write.author->released + kFewResults) return;
    // The grant's last number, which no write has.
    Authorship last = *write.author;
    last.released = last.id.number |= WriteIdGrant::kWrites - 1;
    const auto [entry, is_new] = releases_.try_emplace({last.id, layout.range_of(write.key)});
    if (is_new) entry->second = {last, write.key};
    if (releases_.size() > kMostReleases) releases_.erase(releases_.begin());
  }

  // Settles that release all those results. None of the guest's writes can happen after them.
  std::vector<Call> take_releases() {
    std::vector<Call> calls;
    for (const auto& [place, release] : std::exchange(releases_, {})) {
      calls.push_back({.op = Op::kSettle, .key = release.second, .author = release.first});
    }
    return calls;
  }

 private:
  static constexpr uint64_t kFewResults = 8;
  // Among more ranges than this, the writes that a guest can have open are few in each.
  static constexpr size_t kMostReleases = 1024;

  // With a key of the range.
  std::map<std::pair<WriteId, RangeId>, std::pair<Authorship, std::string>> releases_;
};

}  // namespace holdfast::core
