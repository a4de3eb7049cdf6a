#pragma once

#include <utility>

#include "protocol/membership/view/view.h"

namespace holdfast::core {

// When this rank last learned that a process of the job had died, begun to leave or been replaced.
// It compares counts, because a rank can skip views.
class LastExit {
 public:
  void on_view(const View& view, Time now) {
    uint64_t exits = 0;
    for (Rank rank; rank.value < view.layout().size(); rank = rank.next()) {
      const RankState& state = view.state(rank);
      exits += state.incarnation.value;
      if (state.standing == Standing::kDead || view.is_leaving(rank)) ++exits;
    }
    if (std::exchange(exits_, exits) < exits) seen_at_ = now;
  }

  [[nodiscard]] Time seen_at() const { return seen_at_; }

 private:
  uint64_t exits_ = 0;
  Time seen_at_ = Time::min();
};

}  // namespace holdfast::core
