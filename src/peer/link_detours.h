#pragma once

#include <absl/container/btree_map.h>

#include "flow/timing.h"
#include "membership/view/view_news.h"

namespace holdfast::core {

// The ranks that this rank's calls reach only by a hop, as their link is cut or has a wrong MTU.
// Path tests do not find that between ranks that share no range, and a call cannot tell it from a
// slow link in the time that it has. See journal/bugs/522-large-cut-to-caller.md.
class LinkDetours {
 public:
  // Once may be an accident.
  void on_broken(Rank rank, Time now) {
    absl::erase_if(ranks_, [&](const auto& each) { return now >= each.second.until + kMemory; });
    const auto [found, is_first] = ranks_.try_emplace(rank, Detour{now});
    Detour& detour = found->second;
    if (is_first || now < detour.until) return;
    detour.until = now + doubled(kFirst, detour.count++, kLongest);
  }
  // The link has carried a large value, or the way round it is no better.
  void forget(Rank rank) { ranks_.erase(rank); }
  // The rank's own failure explains the breaks.
  void on_view(const ViewNews& news) {
    for (const Rank rank : news.down) ranks_.erase(rank);
    for (const Rank rank : news.up) ranks_.erase(rank);
  }

  [[nodiscard]] bool has(Rank rank, Time now) const {
    const auto found = ranks_.find(rank);
    return found != ranks_.end() && now < found->second.until;
  }

 private:
  // After each, the direct link is tried again, which may cost a call.
  static constexpr Duration kFirst = seconds(16);
  static constexpr Duration kLongest = seconds(256);
  static constexpr Duration kMemory = seconds(600);

  struct Detour {
    Time until;
    uint32_t count = 0;
  };

  absl::btree_map<Rank, Detour> ranks_;
};

}  // namespace holdfast::core
