// `holdfast recover`: takes the user's word where the job cannot decide for itself.

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <map>
#include <set>
#include <thread>

#include "client/config/topology/host_lists.h"
#include "client/policy/reading.h"
#include "command/cli/attach_command.h"
#include "command/cli/command.h"
#include "command/cli/guest.h"
#include "command/cli/replaced_member.h"
#include "command/launcher/job_end.h"
#include "command/system/say.h"
#include "command/system/shown.h"
#include "node/directory/answering_ranks.h"
#include "node/directory/directory.h"
#include "node/directory/restart_notes.h"
#include "node/directory/rivals.h"
#include "node/guest/attach.h"
#include "protocol/membership/lifecycle/old_values.h"
#include "protocol/membership/view/announcements.h"

namespace holdfast::cli::recover_command {
namespace {

using core::Rank;

struct Arguments {
  GuestOptions guest;
  std::vector<std::string> dead;
  std::vector<std::string> dead_ranks;
  bool reset_lost = false;
  bool accept_old_values = false;
  double timeout = 30;
};

std::vector<Rank> ranks_named(const Arguments& arguments, const core::View& view) {
  const core::Layout& layout = view.layout();
  std::map<std::string, std::vector<Rank>> by_name;
  for (uint32_t index = 0; index < layout.size(); ++index) {
    const Rank rank{index};
    by_name[layout.name_of(layout.node_of(rank))].push_back(rank);
    by_name[layout.name_of(layout.domain_of(rank))].push_back(rank);
  }
  // A node whose ranks have all been restarted elsewhere can still be named, to lower the floor.
  for (const core::Site& site : layout.sites()) {
    by_name.try_emplace(site.node);
    if (!site.domain.empty()) by_name.try_emplace(site.domain);
  }
  std::set<Rank> ranks;
  for (const std::string& list : arguments.dead) {
    const auto names = by_name.contains(list) ? std::vector{list} : core::expand_hosts(list);
    if (names.empty()) throw std::invalid_argument(fmt::format("{:?} names no node", list));
    for (const std::string& name : names) {
      const auto found = by_name.find(name);
      if (found == by_name.end()) {
        throw std::invalid_argument(
            fmt::format("the job has no node or domain {:?}; its nodes have names like {:?}", name,
                        layout.name_of(core::NodeId{0})));
      }
      ranks.insert(found->second.begin(), found->second.end());
    }
  }
  const uint32_t size = layout.size() + view.numbering().thin_ranks();
  // CLI11 would read an empty word as 0, and 010 as 8.
  for (const std::string& word : arguments.dead_ranks) {
    uint32_t rank = 0;
    if (!absl::SimpleAtoi(word, &rank) || rank >= size) {
      throw std::invalid_argument(fmt::format("the job has no rank {}; its ranks are 0 to {}",
                                              tools::shown(word), size - 1));
    }
    const Rank storer = view.numbering().in_store(rank);
    if (view.numbering().is_thin(storer)) {
      throw std::invalid_argument(
          fmt::format("rank {} is thin, so no data waits for it; leave it out", rank));
    }
    ranks.insert(storer);
  }
  return {ranks.begin(), ranks.end()};
}

// Such a process may hold a later view, and later values, than any rank that answers.
std::vector<core::Restart> unseen_restarts(const core::Recovery& recovery, const core::View& view) {
  std::vector<core::Restart> unseen;
  std::ranges::copy_if(recovery.restarts, std::back_inserter(unseen),
                       [&](const core::Restart& each) { return core::is_unseen(each, view); });
  std::ranges::sort(unseen, {}, &core::Restart::member);
  const auto repeats = std::ranges::unique(unseen, {}, &core::Restart::member);
  unseen.erase(repeats.begin(), repeats.end());
  return unseen;
}

std::string describe_restarts(const core::View& view, const std::vector<core::Restart>& restarts) {
  constexpr size_t kMostNamed = 8;
  std::vector<std::string> names;
  for (const core::Restart& restart : restarts) {
    if (names.size() == kMostNamed) {
      names.push_back(fmt::format("and {} more", restarts.size() - kMostNamed));
      break;
    }
    names.push_back(fmt::format("rank {} on {}", view.number_of(restart.member.rank),
                                tools::shown(restart.node)));
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

std::string still_answer(const core::View& view, std::span<const Rank> ranks) {
  return fmt::format(
      "nothing was changed, because these still answer: {}; stop them first, or leave them out of "
      "--dead",
      core::describe_ranks(view, ranks));
}

// The rank that runs the recovery can dial only a few silent nodes, so this asks every one.
void check_none_answers(std::vector<Rank> dead, const core::Secret& secret,
                        const core::View& view) {
  // The process of a rank that has left may run on.
  std::erase_if(
      dead, [&](Rank rank) { return view.is_leaving(rank) && view.is_gone(view.member(rank)); });
  const std::vector<Rank> answering = core::answering_ranks(secret, view, dead);
  if (!answering.empty()) throw std::runtime_error(still_answer(view, answering));
}

std::string explain(const core::Outcome& outcome, const core::View& view) {
  auto ranks = core::decode_value<std::vector<Rank>>(outcome.value).value_or(std::vector<Rank>{});
  std::erase_if(ranks, [&](Rank rank) { return rank.value >= view.layout().size(); });
  const std::string names = core::describe_ranks(view, ranks);
  if (outcome.status == core::Status::kConflict) return still_answer(view, ranks);
  if (outcome.status == core::Status::kCancelled) {
    return "nothing was changed: those nodes, with any ranks that were restarted, may have been "
           "enough to run the job by themselves, so if the others were cut off or paused before "
           "they died, the surviving copies are out of date. Restart from a snapshot, or add "
           "--accept-old-values to carry on with these copies";
  }
  if (outcome.status == core::Status::kClosed) return "the job has closed";
  if (ranks.empty()) {
    return "the recovery did not finish in time, or another is running; check `holdfast status` "
           "and run this again";
  }
  return fmt::format(
      "the recovery needs an answer from {}; if they are gone for good, add them "
      "to --dead, and run this again",
      names);
}

struct BlockReport {
  core::BlockStats left;
  bool is_counted = true;
  uint64_t erased = 0;
};

// Each is erased by its version, so one that has been written again stays.
uint64_t erase_lost(core::Endpoint& job, const core::BlockStats& blocks) {
  std::vector<core::Call> erases;
  erases.reserve(blocks.lost_keys.size());
  for (const auto& [key, version] : blocks.lost_keys) {
    erases.push_back({.op = core::Op::kEraseIf, .key = key, .argument = version});
  }
  std::vector<core::Outcome> outcomes(erases.size());
  job.run(erases, outcomes);
  return std::ranges::count(outcomes, core::Status::kOk, &core::Outcome::status);
}

// If not, a block that is out of reach is in the middle of a rewrite.
bool may_any_return(const core::View& view) {
  return std::ranges::any_of(view.suspended(),
                             [&](Rank rank) { return !view.is_gone(view.member(rank)); });
}

// Whether the primaries will soon know more, with no help from the user.
bool is_count_pending(const BlockReport& report, const core::View& view) {
  const core::Outage outage = core::outage_of(view);
  return report.left.uncounted > 0 || (!report.is_counted && outage.unavailable == outage.lost) ||
         (report.left.out_of_reach > 0 && report.left.lost == 0 && !may_any_return(view));
}

// Waits until the primaries have counted their blocks, and erases the lost ones if told to.
BlockReport settle_blocks(core::Endpoint& job, core::ViewPtr view, const Arguments& arguments) {
  BlockReport report;
  auto last_progress = std::chrono::steady_clock::now();
  for (; view->codes_blocks() && !view->closing(); view = fetch_view(job, view)) {
    const core::Safety safety = core::read_safety(job, view);
    report.left = safety.blocks();
    report.is_counted = safety.are_blocks_counted() && report.left.uncounted == 0;
    const bool erases = arguments.reset_lost && report.left.lost > 0;
    const std::chrono::duration<double> waited = std::chrono::steady_clock::now() - last_progress;
    if ((!erases && !is_count_pending(report, *view)) || waited.count() >= arguments.timeout) {
      return report;
    }
    if (const uint64_t erased = erases ? erase_lost(job, report.left) : 0; erased > 0) {
      report.erased += erased;
      last_progress = std::chrono::steady_clock::now();
    } else {
      std::this_thread::sleep_for(poll_pause(*view));
    }
  }
  report.is_counted = true;  // A job that closes has nothing left to count.
  return report;
}

bool reset_again(core::Endpoint& job, core::Recovery recovery) {
  recovery.dead.clear();
  const core::Status status =
      job.run({.op = core::Op::kRecover, .value = core::encode_value(recovery)}).status;
  return status == core::Status::kOk || status == core::Status::kClosed;
}

// Checkpoints and ledgers look for missing values after each reset that a view shows. Blocks that
// were lost after they had looked may have been erased since, so they must look again.
void announce_erasures(core::Endpoint& job, const core::Recovery& recovery) {
  if (reset_again(job, recovery)) return;
  throw std::runtime_error(
      "lost blocks were erased, but the job did not confirm the end of the reset; run this again");
}

void check_blocks(const Arguments& arguments, const BlockReport& report, const core::View& view) {
  const core::BlockStats& blocks = report.left;
  if (blocks.out_of_reach > 0 && may_any_return(view)) {
    throw std::runtime_error(fmt::format(
        "{} blocks need fragments of ranks that are down but may return; if those that `holdfast "
        "status` lists as silent are gone for good, add them to --dead, and run this again",
        blocks.out_of_reach));
  }
  if (blocks.lost > 0) {
    throw std::runtime_error(fmt::format(
        "the recovery took effect, but {} blocks are lost; restart from a snapshot, or add "
        "--reset-lost to carry on without those",
        blocks.lost));
  }
  if (!report.is_counted || blocks.out_of_reach > 0) {
    throw std::runtime_error(fmt::format(
        "the recovery took effect, but not all blocks have been counted after {} s, so some may be "
        "lost; run this again",
        arguments.timeout));
  }
}

void report(const Arguments& arguments, const core::Recovery& recovery, const core::View& before,
            const core::View& after, const BlockReport& blocks) {
  const std::vector<Rank>& dead = recovery.dead;
  std::vector<core::Restart> unseen = unseen_restarts(recovery, before);
  std::erase_if(unseen, [&](const core::Restart& each) { return after.is_current(each.member); });
  const core::Outage outage = core::outage_of(after);
  size_t reset = 0;
  for (uint32_t index = 0; index < after.layout().size(); ++index) {
    const core::RangeState& range = after.range({index});
    if (range.born != before.range({index}).born || range.given_up_before > 0) ++reset;
  }
  if (arguments.guest.json) {
    Json numbers = Json::array();
    for (const Rank rank : dead) numbers.push_back(after.number_of(rank));
    Json given_up = Json::array();
    for (const core::Restart& restart : unseen) {
      given_up.push_back({{"rank", after.number_of(restart.member.rank)}, {"node", restart.node}});
    }
    return print_json(
        {{"epoch", after.epoch().value},
         {"dead_ranks", numbers},
         {"restarts_not_heard_from", given_up},
         {"floor", {{"nodes", after.floor().nodes}, {"domains", after.floor().domains}}},
         {"ranges", after.layout().size()},
         {"reset_ranges", reset},
         {"unavailable_ranges", outage.unavailable},
         {"lost_ranges", outage.lost},
         {"erased_blocks", blocks.erased},
         {"lost_blocks", blocks.left.lost},
         {"ranges_in_doubt", outage.in_doubt},
         {"undecidable_ranges", outage.undecidable}});
  }
  if (!dead.empty()) fmt::print("declared dead  {}\n", core::describe_ranks(after, dead));
  if (!unseen.empty())
    fmt::print("not heard from the restart of {}\n", describe_restarts(after, unseen));
  if (arguments.reset_lost)
    fmt::print("reset          {} lost ranges, whose lost keys are now erased\n", reset);
  if (blocks.erased > 0) fmt::print("erased         {} lost blocks\n", blocks.erased);
  fmt::print("a write needs  {} node(s) in {} domain(s)\n", after.floor().nodes,
             after.floor().domains);
  fmt::print("serving        {} of {} ranges\n", after.layout().size() - outage.unavailable,
             after.layout().size());
  if (outage.lost > 0) {
    fmt::print("lost           {} ranges; add --reset-lost to carry on without their keys\n",
               outage.lost);
  }
}

// Ranges that do not serve, though they have a holder that may be alive.
size_t ranges_awaited(const core::View& view) {
  const core::Outage outage = core::outage_of(view);
  return outage.unavailable - outage.lost - outage.in_doubt - outage.undecidable;
}

core::ViewPtr await_ranges(core::Endpoint& job, core::ViewPtr view, double timeout) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::duration<double>(timeout);
  for (;; std::this_thread::sleep_for(poll_pause(*view))) {
    view = fetch_view(job, view);
    if (ranges_awaited(*view) == 0 || view->closing() ||
        std::chrono::steady_clock::now() >= deadline) {
      return view;
    }
  }
}

void check_all_serve(const Arguments& arguments, const core::View& view) {
  const core::Outage outage = core::outage_of(view);
  if (const auto doubtful = core::doubtful_holders(view); !doubtful.empty()) {
    throw std::runtime_error(fmt::format(
        "{} ranges {}, as these holders refuse connections but may only be behind a firewall: {}; "
        "if they are gone for good, add them to --dead, and run this again",
        outage.in_doubt, arguments.reset_lost ? "were not reset" : "do not serve",
        core::describe_ranks(view, doubtful)));
  }
  if (const auto doubtful = core::doubtful_voters(view); !doubtful.empty()) {
    throw std::runtime_error(fmt::format(
        "{} ranges do not serve, as only these ranks know which copies have the latest writes, and "
        "they refuse connections but may only be behind a firewall: {}; if they are gone for good, "
        "add them to --dead, and run this again",
        outage.undecidable, core::describe_ranks(view, doubtful)));
  }
  if (outage.undecidable > 0) {
    throw std::runtime_error(fmt::format(
        "the recovery took effect, but so many ranks are gone that nobody knows whether the "
        "remaining copies of {} ranges have the latest writes; restart from a snapshot, or add "
        "--accept-old-values to carry on with these copies",
        outage.undecidable));
  }
  if (outage.lost > 0) {
    throw std::runtime_error(fmt::format(
        "the recovery took effect, but {} ranges have lost keys; restart from a snapshot, or add "
        "--reset-lost to carry on without those",
        outage.lost));
  }
  // Ranks that were waiting in `close` end the job as soon as it has a council again.
  if (outage.unavailable > 0 && !view.closing()) {
    throw std::runtime_error(fmt::format(
        "the recovery took effect, but {} ranges still do not serve after {} s; `holdfast status` "
        "says what they wait for",
        outage.unavailable, arguments.timeout));
  }
}

// Its ranges will never serve again, so all that counts is its last snapshot.
void check_closed_job(const Arguments& arguments, const core::View& view) {
  tools::say("holdfast: the job has closed, as all its remaining ranks had finished\n");
  const std::string unsaved = tools::why_unsaved(arguments.guest.dir, view);
  if (!unsaved.empty()) throw std::runtime_error(unsaved);
}

int recover(const Arguments& arguments) {
  if (arguments.dead.empty() && arguments.dead_ranks.empty() && !arguments.reset_lost) {
    throw std::invalid_argument("say what to do, with --dead, --dead-ranks or --reset-lost");
  }
  const auto job = attach_command(arguments.guest.dir);
  core::refuse_rivals(core::Directory(arguments.guest.dir));  // Its files must be that job's.
  const core::ViewPtr before = fetch_view(*job);
  const auto record = core::Directory(arguments.guest.dir).read_job();
  if (!record)
    throw std::runtime_error("the job's record has just been removed from its directory");
  refuse_replaced_member(arguments.guest.dir, record);
  const std::vector<Rank> dead = ranks_named(arguments, *before);
  check_none_answers(dead, record->secret, *before);
  core::Recovery recovery = core::recovery_on_record(arguments.guest.dir, record->secret, dead);
  recovery.reset_lost = arguments.reset_lost;
  recovery.accept_old_values = arguments.accept_old_values;
  const core::Outcome outcome =
      job->run({.op = core::Op::kRecover, .value = core::encode_value(recovery)});
  if (outcome.status != core::Status::kOk) {
    std::string text = explain(outcome, *before);
    if (const auto unseen = unseen_restarts(recovery, *before); !unseen.empty()) {
      text += fmt::format(
          ". Restarts are on record that the survivors have not heard from: {}. If one still runs, "
          "it may have newer values, so connect it first",
          describe_restarts(*before, unseen));
    }
    throw std::runtime_error(text);
  }
  core::ViewPtr after = await_ranges(*job, before, arguments.timeout);
  // An election has only now found that the survivors of a range were benched.
  if (arguments.reset_lost && core::outage_of(*after).lost > 0 && reset_again(*job, recovery)) {
    after = await_ranges(*job, after, arguments.timeout);
  }
  const BlockReport blocks = settle_blocks(*job, after, arguments);
  report(arguments, recovery, *before, *after, blocks);
  if (blocks.erased > 0) announce_erasures(*job, recovery);
  check_all_serve(arguments, *after);
  if (after->closing()) check_closed_job(arguments, *after);
  check_blocks(arguments, blocks, *after);
  return 0;
}

void declare(CLI::App& app, Arguments& arguments) {
  app.add_option("--dead", arguments.dead,
                 "Nodes or domains that are gone for good, such as n[3-4] or chassis1. They "
                 "must be off, not merely cut off: two halves that each recover diverge");
  app.add_option("--dead-ranks", arguments.dead_ranks, "The same for single ranks")
      ->type_name("UINT")
      ->delimiter(',');
  app.add_flag("--reset-lost", arguments.reset_lost,
               "Start ranges whose every holder is known to be dead, or named here, again empty");
  app.add_flag("--accept-old-values", arguments.accept_old_values,
               "Carry on even if the dead nodes could have taken writes without the others");
  app.add_option("--timeout", arguments.timeout, "Seconds to wait for the ranges to serve again")
      ->check(seconds_between(0.001, 1e9))
      ->capture_default_str();
  arguments.guest.declare(app);
}

const Command kRecover("recover",
                       "Declare nodes dead when the job cannot decide that, or reset lost ranges",
                       declare, recover);

}  // namespace
}  // namespace holdfast::cli::recover_command
