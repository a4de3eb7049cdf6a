#include "node/bootstrap/outset_choice.h"

#include <future>

#include "node/runtime/thread.h"

namespace holdfast::core {
namespace {

constexpr Duration kChoiceLookInterval = 2ms;

// This rank goes on answering while a series' last store is asked whether it still runs. It may
// have been given that store's port, and would else pass for a silent rank of it.
Outset choose_while_answering(StartContext& start, const OutsetQuestion& question) {
  const RankConfig& config = start.config;
  if (!config.has_series) return config.choose_outset(question);
  std::packaged_task<Outset()> choice([&] { return config.choose_outset(question); });
  std::future<Outset> chosen = choice.get_future();
  Thread thread;
  try {
    thread = Thread("holdfast-outset", [&] { choice(); });
  } catch (const std::system_error&) {
    choice();
  }
  const auto is_chosen = [&] { return chosen.wait_for(0s) == std::future_status::ready; };
  while (!start.wait(is_chosen, kChoiceLookInterval)) continue;
  return chosen.get();
}

}  // namespace

OutsetAnswer answer_outset_question(StartContext& start, const OutsetQuestion& question) {
  try {
    return {choose_while_answering(start, question)};
  } catch (const CannotChoose& error) {
    return {.failure = error.what(), .could_not_read = true};
  } catch (const StartError& error) {
    return {.failure = error.what()};
  }
}

SeriesExtents furthest_extents(const std::vector<Registration>& ranks) {
  SeriesExtents furthest = ranks.front().extents.value_or(SeriesExtents{});
  const auto heed = [](SeriesExtent& best, const SeriesExtent& other) {
    const bool is_named_alike = other.directory == best.directory ||
                                (!other.from_here.empty() && other.from_here == best.from_here);
    if (!is_named_alike || other.newest <= best.newest) return;
    best.newest = other.newest;
    best.rank = other.rank;
  };
  for (const Registration& rank : ranks) {
    if (!rank.extents) continue;
    heed(furthest.series, rank.extents->series);
    heed(furthest.restore, rank.extents->restore);
  }
  return furthest;
}

bool may_choose_for(const Registration& zero, const Registration& rank) {
  const auto series_of = [](const Registration& each) {
    return each.extents ? std::optional(each.extents->series.directory) : std::nullopt;
  };
  return rank.has_series == zero.has_series && series_of(rank) == series_of(zero) &&
         rank.snapshot_id != kUnreadSnapshot;
}

std::optional<Rank> next_deputy(const std::vector<Registration>& ranks,
                                const std::vector<Rank>& asked) {
  const Registration& zero = ranks.front();
  std::optional<Rank> on_same_node;
  for (const Registration& each : ranks) {
    if (!zero.extents || !may_choose_for(zero, each) || std::ranges::count(asked, each.rank) > 0) {
      continue;
    }
    const auto shares_node = [&](Rank rank) {
      return ranks[rank.value].site.node == each.site.node;
    };
    if (std::ranges::none_of(asked, shares_node)) return each.rank;
    on_same_node = each.rank;
  }
  return on_same_node;
}

}  // namespace holdfast::core
