#include "node/bootstrap/absent_ranks.h"

#include <map>

#include "node/runtime/socket.h"
#include "protocol/membership/view/seating.h"

namespace holdfast::core {
namespace {

constexpr size_t kMostSuspectsDialed = 128;

}  // namespace

std::vector<Rank> unreachable_among(StartContext& start, const Secret& meeting,
                                    std::span<const Registration> ranks,
                                    std::span<const Rank> suspects) {
  std::vector<Rank> unreachable;
  while (!suspects.empty()) {
    const std::span<const Rank> some =
        suspects.first(std::min(suspects.size(), kMostSuspectsDialed));
    suspects = suspects.subspan(some.size());
    std::map<Rank, ChannelPtr> dials;
    for (const Rank rank : some) {
      dials[rank] = start.dial(meeting, Purpose::kProbe, {rank}, ranks[rank.value].address);
    }
    // The kernel answers for a rank that is busy or paused.
    const auto all_are_decided = [&] {
      std::erase_if(dials, [](const auto& dial) {
        return dial.second->is_open() || has_ip(remote_address(dial.second->socket()));
      });
      return std::ranges::all_of(dials, [](const auto& dial) { return dial.second->ended(); });
    };
    start.wait(all_are_decided, kAnswerTimeout);
    for (const auto& [rank, channel] : dials) unreachable.push_back(rank);
  }
  return unreachable;
}

bool can_start_without(const View& view, std::span<const Rank> absent) {
  if (!may_be_absent(absent.size(), view.layout().size())) return false;
  const auto is_present = [&](Member who) { return !std::ranges::binary_search(absent, who.rank); };
  std::vector<Member> present;
  for (Rank rank; rank.value < view.layout().size(); rank = rank.next()) {
    if (std::ranges::none_of(view.range({rank.value}).holders, is_present)) return false;
    if (is_present({rank})) present.push_back({rank});
  }
  const auto seats = static_cast<size_t>(std::ranges::count_if(view.council(), is_present));
  return seats >= majority_of(view.council().size()) && view.meets_floor(present);
}

}  // namespace holdfast::core
