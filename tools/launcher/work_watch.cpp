#include "tools/launcher/work_watch.h"

#include <algorithm>
#include <stdexcept>

#include "directory/answering_ranks.h"

namespace holdfast::tools {
namespace {

using core::Rank;

constexpr auto kDialInterval = std::chrono::seconds(2);
constexpr auto kTimeToFinish = std::chrono::seconds(1);    // For a server that has just woken.
constexpr auto kTimeToSuspend = std::chrono::seconds(30);  // Even if that takes elections.
constexpr size_t kMostDialled = 64;

// The first few that are up.
std::vector<Rank> unfinished_ranks(const core::View& view) {
  std::vector<Rank> ranks;
  for (Rank rank; rank.value < view.layout().size(); rank = rank.next()) {
    const core::RankState& state = view.state(rank);
    if (!state.finished && !state.is_down() && ranks.size() < kMostDialled) ranks.push_back(rank);
  }
  return ranks;
}

}  // namespace

bool WorkWatch::goes_on(const core::View& view) {
  const Clock::time_point now = Clock::now();
  if (!std::ranges::equal(suspended_, view.suspended())) {
    suspended_.assign(view.suspended().begin(), view.suspended().end());
    changed_ = dialled_ = now;
    have_answered_ = false;
  }
  std::vector<Rank> ranks = unfinished_ranks(view);
  if (ranks.empty() || view.closing()) return false;
  if (have_answered_) return now > dialled_ + kTimeToFinish;
  if (now < dialled_ + kDialInterval) return false;

  for (const core::Member seat : view.council()) {
    if (view.is_up(seat) && !view.state(seat.rank).is_down()) ranks.push_back(seat.rank);
  }
  have_answered_ = core::answering_ranks(secret_, view, ranks).size() == ranks.size();
  dialled_ = Clock::now();
  if (have_answered_ || now < changed_ + kTimeToSuspend) return false;
  throw std::runtime_error(
      "the job has yet to save its last snapshot, and ranks that it needs for that do not answer; "
      "see `holdfast status`");
}

}  // namespace holdfast::tools
