#include "command/launcher/stop_watch.h"

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "command/system/say.h"
#include "wire/codec.h"
#include "wire/stats.h"

namespace holdfast::tools {
namespace {

using core::Rank;

constexpr auto kAskInterval = std::chrono::seconds(2);
constexpr auto kTimeToSuspend = std::chrono::seconds(30);  // Even if that takes elections.
constexpr size_t kMostAsked = 64;

// The first few that are up.
std::vector<Rank> unfinished_ranks(const core::View& view) {
  std::vector<Rank> ranks;
  for (Rank rank; rank.value < view.layout().size(); rank = rank.next()) {
    const core::RankState& state = view.state(rank);
    if (!state.finished && !state.is_down() && ranks.size() < kMostAsked) ranks.push_back(rank);
  }
  return ranks;
}

}  // namespace

// They are asked through the job, as one that is cut off from it may still answer this host.
bool StopWatch::have_heard_stop(const std::vector<Rank>& ranks) {
  std::vector<core::Call> calls;
  calls.reserve(ranks.size());
  for (const Rank rank : ranks) calls.push_back({.op = core::Op::kStats, .target = rank.value});
  std::vector<core::Outcome> outcomes(calls.size());
  job_.run(calls, outcomes);
  return std::ranges::all_of(outcomes, [&](const core::Outcome& outcome) {
    const auto stats = core::decode_value<core::Stats>(outcome.value);
    return stats && stats->epoch >= stopped_in_;
  });
}

void StopWatch::follow(const core::View& view) {
  const Clock::time_point now = Clock::now();
  if (!std::ranges::equal(suspended_, view.suspended())) {
    suspended_.assign(view.suspended().begin(), view.suspended().end());
    changed_ = asked_ = now;
  }
  std::vector<Rank> ranks = unfinished_ranks(view);
  if (ranks.empty() || view.closing() || now < asked_ + kAskInterval) return;

  for (const core::Member seat : view.council()) {
    if (view.is_up(seat) && !view.state(seat.rank).is_down()) ranks.push_back(seat.rank);
  }
  const bool have_answered = have_heard_stop(ranks);
  asked_ = Clock::now();
  if (have_answered) {
    changed_ = asked_;
    if (!std::exchange(has_said_why_, true)) {
      say("holdfast: the last snapshot waits for rank {} to close\n",
          view.number_of(ranks.front()));
    }
  }
  if (now < changed_ + kTimeToSuspend) return;
  throw std::runtime_error(
      "the job has yet to save its last snapshot, and ranks that it needs for that do not answer; "
      "see `holdfast status`");
}

}  // namespace holdfast::tools
