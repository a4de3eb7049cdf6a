#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <thread>

#include "client/config/topology/host_lists.h"
#include "client/policy/reading.h"
#include "command/cli/attach_command.h"
#include "command/cli/guest.h"
#include "command/cli/replaced_member.h"
#include "command/launcher/job_notes.h"
#include "command/system/shown.h"
#include "node/directory/answering_ranks.h"
#include "node/guest/attach.h"
#include "protocol/membership/council/requests.h"
#include "protocol/membership/view/rosters.h"

namespace holdfast::cli::drain_command {
namespace {

using Clock = std::chrono::steady_clock;

struct Arguments {
  GuestOptions guest;
  std::vector<std::string> nodes;
  double timeout = 3600;
  bool force = false;
};

std::set<std::string> nodes_named(const std::vector<std::string>& lists,
                                  const core::Layout& layout) {
  std::set<std::string> nodes;
  const auto add = [&](const std::string& name) {
    for (core::NodeId node; node.value < layout.node_count(); node = node.next()) {
      if (layout.name_of(node) != name) continue;
      nodes.insert(name);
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
  return nodes;
}

// Adds the processes that run on the nodes now. A rank may be restarted at any time: on a spare,
// where it is to stay, or on one of these nodes, where it is not. Returns the ranks that it added.
std::vector<core::Rank> add_processes(core::Drain& drain, const std::set<std::string>& nodes,
                                      const core::View& view) {
  const core::Layout& layout = view.layout();
  std::vector<core::Rank> added;
  for (core::Rank rank; rank.value < layout.size(); rank = rank.next()) {
    const auto place = std::ranges::lower_bound(drain.members, view.member(rank));
    if (place != drain.members.end() && *place == view.member(rank)) continue;
    if (!nodes.contains(layout.name_of(layout.node_of(rank)))) continue;
    drain.members.insert(place, view.member(rank));
    added.push_back(rank);
  }
  return added;
}

[[noreturn]] void refuse(const core::Drain& drain, const core::View& view) {
  const core::Floor left = view.left_without(drain.members);
  if (view.can_spare(drain.members)) {
    throw std::invalid_argument(fmt::format(
        "that would leave {} nodes in {} domains, and with fewer than 5 nodes or 3 domains a "
        "failure can stop the job until `holdfast recover` is run; drain fewer, or add --force",
        left.nodes, left.domains));
  }
  throw std::invalid_argument(fmt::format(
      "that would leave {} nodes in {} domains, and the job needs {} in {} for its copies, not "
      "counting nodes that have lost most of their ranks; drain fewer, or save a snapshot and "
      "restart the job",
      left.nodes, left.domains, view.layout().copies(), view.floor().domains));
}

// Ranges that still count on one of the members, or have yet to replace it.
size_t ranges_left(const core::Drain& drain, const core::View& view) {
  // Other nodes may have failed since the drain was granted.
  const size_t copies = std::min(view.layout().copies(), view.left_without(drain.members).nodes);
  size_t count = 0;
  for (core::RangeId range; range.value < view.layout().size(); range = range.next()) {
    const core::RangeState& state = view.range(range);
    const auto is_needed = [&](core::Member who) { return state.counts_on(who); };
    // Neither a suspended member nor one that is being filled is a copy. But no wait brings back a
    // range that needs the dead.
    const bool is_short = state.list().size() < copies || view.is_filling(range) ||
                          (!view.serves_all(range) && !core::needs_the_dead(view, range));
    count += is_short || std::ranges::any_of(drain.members, is_needed) ? 1 : 0;
  }
  return count;
}

// A rank is released only once no block needs it, but one that is merely suspended has not asked.
bool may_need_fragments(core::Endpoint& job, const core::Drain& drain, const core::ViewPtr& view) {
  const auto is_gone = [&](core::Member who) { return view->is_gone(who); };
  if (!view->codes_blocks() || std::ranges::all_of(drain.members, is_gone)) return false;
  const core::Safety safety = core::read_safety(job, view);
  return !safety.are_blocks_counted() || safety.blocks().unsafe + safety.blocks().uncounted > 0;
}

// No wait brings the copies that no rank has room for, and the floor does not need.
bool is_done(core::Endpoint& job, const core::Drain& drain, const core::ViewPtr& view) {
  const auto is_in = [&](core::Member who) { return view->is_up(who) || view->is_seated(who); };
  if (std::ranges::any_of(drain.members, is_in)) return false;
  const size_t left = ranges_left(drain, *view);
  if (left == 0) return true;
  const auto is_gone = [&](core::Member who) { return view->is_gone(who); };
  if (!std::ranges::all_of(drain.members, is_gone)) return false;
  return core::ranges_without_room(core::read_job(job, view)) >= left;
}

// A rank serves until it hears of its release. Until then a launcher takes it for part of the
// store, and would kill it if all the others died.
bool have_all_heard(const std::filesystem::path& dir, const core::Drain& drain,
                    const core::View& view) {
  std::vector<core::Rank> released;
  for (const core::Member who : drain.members) {
    if (view.is_current(who) && view.state(who.rank).is_drained_out()) released.push_back(who.rank);
  }
  const std::optional<core::JobRecord> job = core::Directory(dir).read_job();
  return !job || core::serving_ranks(job->secret, view, released).empty();
}

// The gateway may have been one of the drained ranks, and the next may hold an older view.
core::ViewPtr next_view(core::Endpoint& job, const core::ViewPtr& last) {
  core::ViewPtr view;
  try {
    view = fetch_view(job, last);
  } catch (const std::runtime_error&) {
    view = fetch_view(job, last);
  }
  if (view->closing()) throw std::runtime_error("the job has closed before the drain was done");
  return view->epoch() > last->epoch() ? view : last;
}

std::string describe_delay(const core::Drain& drain, const core::View& view) {
  if (!core::is_granted(drain, view)) {
    return "the council has yet to decide on the drain; see `holdfast status`";
  }
  if (view.codes_blocks() && ranges_left(drain, view) == 0) {
    return "blocks have yet to be rewritten without those ranks; `holdfast status` says how many";
  }
  return fmt::format(
      "{} ranges have yet to move or to get all their copies; the ranks go on handing over, and "
      "`holdfast status` says what holds them up",
      ranges_left(drain, view));
}

core::Member as_launched(core::Member who, const core::View& view) {
  return {{view.number_of(who.rank)}, who.incarnation};
}

// A launcher restarts the ranks that are noted as drained, and none that are being drained.
void note_outcome(const tools::JobNotes& notes, const core::Drain& drain, const core::View& view) {
  const bool is_granted = core::is_granted(drain, view);
  for (const core::Member who : drain.members) {
    if (is_granted && view.is_current(who)) {
      notes.note_drained(as_launched(who, view));
    } else if (!view.state(who.rank).drained) {
      notes.forget_drain(as_launched(who, view));
    }
  }
}

void note_timeout(const tools::JobNotes& notes, const core::Drain& drain, const core::View& view) {
  for (const core::Member who : drain.members) {
    if (!view.state(who.rank).drained) notes.note_undecided(as_launched(who, view));
  }
}

int drain(const Arguments& arguments) {
  const auto began = Clock::now();
  const auto seconds = [&] { return std::chrono::duration<double>(Clock::now() - began).count(); };
  const auto job = attach_command(arguments.guest.dir);
  refuse_replaced_member(arguments.guest.dir, core::Directory(arguments.guest.dir).read_job());
  core::ViewPtr view = fetch_view(*job);
  const std::set<std::string> nodes = nodes_named(arguments.nodes, view->layout());
  core::Drain drain{.keeps_margin = !arguments.force};
  const std::vector<core::Rank> ranks = add_processes(drain, nodes, *view);
  if (!view->can_grant(drain)) refuse(drain, *view);
  // A launcher must find these by the time that a rank exits.
  const tools::JobNotes notes(arguments.guest.dir);
  for (const core::Rank rank : ranks) notes.note_draining(as_launched(view->member(rank), *view));

  for (;; std::this_thread::sleep_for(poll_pause(*view))) {
    // The view shows how the request went, even if its answer is lost.
    if (!core::is_granted(drain, *view)) {
      job->run({.op = core::Op::kDrain, .value = core::encode_value(drain)});
    }
    view = next_view(*job, view);
    for (const core::Rank rank : add_processes(drain, nodes, *view))
      notes.note_draining(as_launched(view->member(rank), *view));
    if (core::is_granted(drain, *view)
            ? is_done(*job, drain, view) && !may_need_fragments(*job, drain, view) &&
                  have_all_heard(arguments.guest.dir, drain, *view)
            : !view->can_grant(drain)) {
      break;
    }
    if (seconds() >= arguments.timeout) {
      note_timeout(notes, drain, *view);
      throw std::runtime_error(
          fmt::format("after {:.0f} s, {}", seconds(), describe_delay(drain, *view)));
    }
  }
  note_outcome(notes, drain, *view);
  if (!core::is_granted(drain, *view)) refuse(drain, *view);
  if (const size_t left = ranges_left(drain, *view); left > 0) {
    throw std::runtime_error(
        fmt::format("the ranks have gone and their nodes can be switched off, but {} ranges lack a "
                    "copy that no "
                    "other rank has room for; erase keys, or restart the ranks on other nodes",
                    left));
  }
  if (arguments.guest.json) {
    Json numbers = Json::array();
    for (const core::Rank rank : ranks) numbers.push_back(view->number_of(rank));
    print_json({{"ranks", numbers}, {"seconds", seconds()}});
  } else {
    fmt::print("drained {} rank{} in {:.1f} s; their nodes can be switched off\n", ranks.size(),
               ranks.size() == 1 ? "" : "s", seconds());
    if (view->numbering().has_thin_ranks())
      fmt::print("their thin ranks hold no data, and work on until they are stopped\n");
  }
  return 0;
}

void declare(CLI::App& app, Arguments& given) {
  app.add_option("nodes", given.nodes, "Names, or lists such as n[3-5]")->required();
  app.add_option("--timeout", given.timeout, "Seconds to wait")
      ->check(seconds_between(0.001, 1e9))
      ->capture_default_str();
  app.add_flag("--force", given.force, "Even if that leaves fewer than 5 nodes or 3 domains");
  given.guest.declare(app);
}

const Command kDrain("drain", "Move every copy and role off some nodes", declare, drain);

}  // namespace
}  // namespace holdfast::cli::drain_command
