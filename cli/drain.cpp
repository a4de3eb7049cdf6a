#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <thread>

#include "cli/guest.h"
#include "config/topology/host_lists.h"
#include "guest/attach.h"
#include "tools/launcher/job_notes.h"
#include "tools/system/shown.h"

namespace holdfast::cli {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

struct Arguments {
  GuestOptions guest;
  std::vector<std::string> nodes;
  double timeout = 3600;
};

std::set<core::Rank> ranks_on(const std::vector<std::string>& lists, const core::Layout& layout) {
  std::set<core::Rank> ranks;
  const auto add = [&](const std::string& name) {
    for (core::NodeId node; node.value < layout.node_count(); node = node.next()) {
      if (layout.name_of(node) != name) continue;
      ranks.insert(layout.ranks_of(node).begin(), layout.ranks_of(node).end());
      return true;
    }
    return false;
  };
  for (const std::string& list : lists) {
    if (add(list)) continue;
    const std::vector<std::string> names = core::expand_hosts(list);
    if (names.empty()) throw std::invalid_argument(fmt::format("{:?} names no node", list));
    for (const std::string& name : names) {
      if (add(name)) continue;
      throw std::invalid_argument(fmt::format("the job has no ranks on a node {}; its first is {}",
                                              tools::shown(name),
                                              tools::shown(layout.name_of(core::NodeId{}))));
    }
  }
  return ranks;
}

// Draining must not leave less than the job would have survived losing.
void check_the_rest(const std::set<core::Rank>& ranks, const core::View& view) {
  const core::Layout& layout = view.layout();
  std::set<core::NodeId> nodes;
  std::set<core::DomainId> domains;
  for (core::Rank rank; rank.value < layout.size(); rank = rank.next()) {
    if (ranks.contains(rank) || !view.takes_roles(rank)) continue;
    nodes.insert(layout.node_of(rank));
    domains.insert(layout.domain_of(rank));
  }
  if (nodes.size() >= layout.copies() && domains.size() >= view.floor().domains) return;
  throw std::invalid_argument(fmt::format(
      "that would leave {} nodes in {} domains, and the job needs {} in {} for its copies; drain "
      "fewer, or save a snapshot and restart the job",
      nodes.size(), domains.size(), layout.copies(), view.floor().domains));
}

// The answer would come only once the rank has left, so the view is watched instead.
void ask_to_leave(const std::string& dir, core::Rank rank) {
  try {
    core::attach({.dir = dir, .through = rank})->run({.op = core::Op::kLeave, .timeout = 200ms});
  } catch (const core::StartError& error) {
    fmt::print(stderr, "holdfast: {}\n", error.what());
  }
}

// Ranges that still count on one of the ranks, or have yet to replace it.
size_t ranges_left(const std::set<core::Rank>& ranks, const core::View& view) {
  size_t count = 0;
  for (core::RangeId range; range.value < view.layout().size(); range = range.next()) {
    const core::Members& holders = view.range(range).holders;
    const bool is_done = holders.size() >= view.layout().copies() &&
                         std::ranges::none_of(holders, [&](core::Member holder) {
                           return ranks.contains(holder.rank);
                         });
    count += is_done ? 0 : 1;
  }
  return count;
}

int drain(const Arguments& arguments) {
  const std::string& dir = arguments.guest.dir;
  const auto began = Clock::now();
  const auto job = core::attach(dir);
  core::ViewPtr view = fetch_view(*job);
  const std::set<core::Rank> ranks = ranks_on(arguments.nodes, view->layout());
  check_the_rest(ranks, *view);
  const tools::JobNotes notes(dir);
  for (const core::Rank rank : ranks) notes.note_draining(rank.value);

  std::chrono::duration<double> took{};
  for (;; std::this_thread::sleep_for(100ms + view->layout().size() * 100us)) {
    for (const core::Rank rank : ranks) {
      if (view->takes_roles(rank)) ask_to_leave(dir, rank);
    }
    try {
      view = fetch_view(*job, view);
    } catch (const std::runtime_error&) {
      view = fetch_view(*job, view);  // The gateway may have been one of the ranks.
    }
    const size_t left = ranges_left(ranks, *view);
    const bool are_out = std::ranges::none_of(ranks, [&](core::Rank rank) {
      return view->is_up(rank) || view->is_seated(view->member(rank));
    });
    took = Clock::now() - began;
    if ((left == 0 && are_out) || view->closing()) break;
    if (took.count() < arguments.timeout) continue;
    throw std::runtime_error(fmt::format(
        "after {:.0f} s, {} ranges have yet to move or to get all their copies; the ranks go on "
        "handing over, and `holdfast status` says what holds them up",
        took.count(), left));
  }
  for (const core::Rank rank : ranks) notes.note_drained(rank.value);
  if (arguments.guest.json) {
    Json numbers = Json::array();
    for (const core::Rank rank : ranks) numbers.push_back(rank.value);
    print_json({{"ranks", numbers}, {"seconds", took.count()}});
  } else {
    fmt::print("drained {} rank{} in {:.1f} s; their nodes can be switched off\n", ranks.size(),
               ranks.size() == 1 ? "" : "s", took.count());
  }
  return 0;
}

void declare(CLI::App& app, Arguments& given) {
  app.add_option("nodes", given.nodes, "Names, or lists such as n[3-5]")->required();
  app.add_option("--timeout", given.timeout, "Seconds to wait")
      ->check(seconds_between(0.001, 1e9))
      ->capture_default_str();
  given.guest.declare(app);
}

const Command kDrain("drain", "Move every copy and role off some nodes", declare, drain);

}  // namespace
}  // namespace holdfast::cli
