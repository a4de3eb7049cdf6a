#include "testing/sim/checks/kept_copies.h"

#include <fmt/format.h>

#include "testing/sim/describe.h"

namespace holdfast::sim {
namespace {

// The members of the list that have the oldest rows which are not lost.
Members listed_with_oldest_rows(const View& view, RangeId id) {
  const RangeState& range = view.range(id);
  Members members;
  std::ranges::copy_if(range.list(), std::back_inserter(members),
                       [&](Member who) { return range.first_of(who) <= view.lost_before(id); });
  return members;
}

}  // namespace

void KeptCopies::on_view(const Process& process) {
  const ViewPtr before = std::exchange(last_, cluster_.shared_view());
  const View& view = *last_;
  if (view.epoch() != before->epoch().next()) return;
  std::vector<Promotion> promotions;
  for (const Change& last : process.peer().view().last_changes(1)) promotions = last.promotions;
  for (RangeId id; id.value < view.layout().size(); id = id.next()) {
    const RangeState& was = before->range(id);
    const RangeState& now = view.range(id);
    const auto lists_players = [&](const Promotion& each) {
      return each.range == id && each.is_lineup && each.generation == was.generation;
    };
    if (now == was || now.waived) continue;
    const auto lineup = std::ranges::find_if(promotions, lists_players);
    const Members keepers = listed_with_oldest_rows(view, id);
    if (view.meets_floor(keepers) || before->meets_floor(keepers) ||
        (now.thin && keepers.size() >= view.floor().nodes)) {
      continue;
    }
    // Rows from before a gap in the log are of no use.
    const Sequence oldest = was.first_among([&](Member who) { return !view.is_gone(who); });
    const auto require = [&](Member who, Sequence first) {
      if (first != oldest || now.counts_on(who) || view.is_gone(who) ||
          cluster_.find(who) == nullptr) {
        return;
      }
      // Only the benched may be left off, as they lack writes.
      if (lineup != promotions.end() && !contains(lineup->holders, who)) return;
      throw Violation(
          "kept copies",
          fmt::format("view {} takes range {} from {} to {}, though {} runs", view.epoch().value,
                      id.value, describe(was), describe(now), describe(who)));
    };
    for (const Member who : was.list()) require(who, was.first_of(who));
    for (const Reserve& reserve : was.reserves) require(reserve.member, reserve.first);
  }
}

}  // namespace holdfast::sim
