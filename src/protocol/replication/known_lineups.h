#pragma once

#include <map>
#include <optional>

#include "protocol/membership/view/view.h"

namespace holdfast::core {

// The newest lineup that this rank has seen of each range, as a holder or as a notary. All are of
// its own view's generation or an earlier one, so none is from a view that a recovery has
// abandoned.
class KnownLineups {
 public:
  void note(RangeId range, const Lineup& lineup) {
    if (lineup.generation == Generation{}) return;  // It only stands for the roster.
    Lineup& known = lineups_.try_emplace(range, lineup).first->second;
    if (known.age() < lineup.age()) known = lineup;
  }
  [[nodiscard]] std::optional<Lineup> find(RangeId range) const {
    const auto found = lineups_.find(range);
    return found != lineups_.end() ? std::optional(found->second) : std::nullopt;
  }
  // Those of an earlier roster would leave out members that have every write again.
  void on_view(const View& view) {
    std::erase_if(lineups_, [&](const auto& each) {
      const RangeRoster& roster = view.range(each.first).roster;
      return !roster.exists() || each.second.generation < roster.since;
    });
  }

 private:
  std::map<RangeId, Lineup> lineups_;
};

}  // namespace holdfast::core
