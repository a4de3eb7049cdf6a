#include "command/batch/dispatch.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>
#include <stdexcept>

#include "command/batch/member_rules.h"

namespace holdfast::tools {
namespace {

class Dispatcher {
 public:
  Dispatcher(Roster& roster, const Evidence& evidence) : roster_(roster), evidence_(evidence) {}

  std::vector<std::string> run() {
    roster_.needs_nodes = false;
    review_store();
    for (size_t index = 0; index < roster_.slots.size(); ++index) review_slot(index);
    is_store_gone_ = has_store_ended_for_good();
    for (uint32_t member = 0; member < roster_.members.size(); ++member) review_member(member);
    if (auto line = end_vain_waits(roster_, evidence_)) lines_.push_back(std::move(*line));
    if (evidence_.store.is_running && roster_.members.empty()) review_awaited();
    roster_.exit_code = exit_code();
    if (!roster_.exit_code && roster_.members.empty()) review_dead_store();
    return std::move(lines_);
  }

 private:
  [[nodiscard]] NodeHealth health_of(const std::string& node) const {
    const auto found = evidence_.nodes.find(node);
    return found != evidence_.nodes.end() ? found->second : NodeHealth::kUnsure;
  }

  [[nodiscard]] std::optional<uint32_t> code_of(Ending ending) const {
    const auto found = evidence_.exit_codes.find(ending);
    return found != evidence_.exit_codes.end() ? std::optional(found->second) : std::nullopt;
  }
  [[nodiscard]] std::optional<uint32_t> code_of(const Slot& slot, uint32_t rank) const {
    return std::ranges::count(slot.done, rank) > 0 ? 0 : code_of({false, rank, slot.moves});
  }

  // A program may well exit with 0 when a drain closes its store, as `holdfast serve` does.
  [[nodiscard]] bool is_done(const Slot& slot, uint32_t rank) const {
    const StoreNews& store = evidence_.store;
    return code_of(slot, rank) == 0 &&
           !(store.drained.contains(rank) && store.absent.contains(rank));
  }

  static size_t count_in(const std::set<uint32_t>& ranks, const Slot& slot) {
    return std::ranges::count_if(slot.ranks, [&](uint32_t rank) { return ranks.contains(rank); });
  }
  static std::string ranks_of(const Slot& slot) {
    const std::vector<uint32_t>& ranks = slot.ranks;
    if (ranks.size() == 1) return fmt::format("rank {}", ranks.front());
    if (ranks.back() - ranks.front() >= ranks.size()) {
      return fmt::format("ranks {}", fmt::join(ranks, ", "));
    }
    return fmt::format("ranks {} to {}", ranks.front(), ranks.back());
  }

  // Silence on the noticeboard may be the file system's fault, so a running store must agree.
  [[nodiscard]] bool has_lost_node(const Slot& slot) const {
    const NodeHealth health = health_of(slot.node);
    const StoreNews& store = evidence_.store;
    if (health < NodeHealth::kQuiet) return false;
    if (health == NodeHealth::kGone || evidence_.stuck_nodes.contains(slot.node)) return true;
    if (!store.is_running) return health == NodeHealth::kSilent;
    return count_in(store.down, slot) == slot.ranks.size() &&
           (health == NodeHealth::kSilent || (slot.moves == 0 && count_in(store.dead, slot) > 0));
  }

  // Its rank still serves, so no spare can take that one's place.
  [[nodiscard]] bool is_stuck(const Slot& slot) const {
    return evidence_.stuck_nodes.contains(slot.node) &&
           count_in(evidence_.store.down, slot) < slot.ranks.size();
  }

  // A store that takes the place of a dead one has gone back to a snapshot. So every member must go
  // back too, even one that has finished.
  void review_store() {
    const uint64_t launch = evidence_.store.launch;
    if (launch == 0 || evidence_.store.is_loading || evidence_.store.is_unreachable) return;
    const uint64_t before = std::exchange(roster_.launch, launch);
    if (before == 0 || before == launch || roster_.members.empty()) return;
    lines_.emplace_back("the store has resumed from a snapshot; restarting all members");
    for (MemberRun& run : roster_.members) run = {run.attempt + 1};
    has_gone_back_ = true;
  }

  [[nodiscard]] bool has_any_rank_ended() const {
    return std::ranges::any_of(evidence_.exit_codes,
                               [](const auto& each) { return !each.first.is_member; });
  }

  // The store has died, and its restarts can resume only once the lost nodes' ranks are there too.
  [[nodiscard]] bool all_others_wait() const {
    const std::set<uint32_t>& waiting = evidence_.store.waiting;
    // Nodes that are only silent may run the store elsewhere, unless they are too few.
    const bool most_wait = 2 * waiting.size() > roster_.size();
    return !waiting.empty() && std::ranges::all_of(roster_.slots, [&](const Slot& slot) {
      return count_in(waiting, slot) == slot.ranks.size() ||
             (most_wait ? has_lost_node(slot) : health_of(slot.node) == NodeHealth::kGone);
    });
  }

  // Without a lost node's ranks its restarts would wait until they are given up. A node that is
  // only silent may yet return.
  void review_dead_store() {
    if (has_spare_to_come() || !all_others_wait()) return;
    for (const Slot& slot : roster_.slots) {
      if (!slot.is_lost) continue;
      if (evidence_.may_requeue) {
        roster_.needs_nodes = true;
      } else if (health_of(slot.node) == NodeHealth::kGone) {
        lines_.push_back(fmt::format(
            "the job fails, as all ranks have died and no spare is left for {}; submit it again "
            "with HOLDFAST_RESTORE, and with --requeue or more --spares",
            ranks_of(slot)));
        roster_.exit_code = 1;
        return;
      }
    }
  }

  // A replaced node that has come back is a last spare for a store that cannot serve without one.
  void recall_reserve() {
    const StoreNews& store = evidence_.store;
    if (has_spare_to_come() || !store.is_running || !store.is_unreachable) return;
    const auto node = std::ranges::find_if(roster_.reserves, [&](const std::string& each) {
      return health_of(each) == NodeHealth::kAnswering &&
             std::ranges::count(roster_.evicted, each) > 0;
    });
    if (node == roster_.reserves.end()) return;
    roster_.spares.push_back(*node);
    std::erase(roster_.evicted, *node);
    roster_.reserves.erase(node);
  }

  // Null if a spare can take the slot.
  [[nodiscard]] const char* obstacle_to_move(const Slot& slot) const {
    if (!evidence_.store.is_running && !all_others_wait()) return "no store is running";
    if (is_stuck(slot)) return "it cannot be drained";
    if (!roster_.members.empty() && (!evidence_.can_start_steps || evidence_.may_lose_steps))
      return "no step can start without the batch node";
    return nullptr;
  }

  [[nodiscard]] bool must_requeue_for_ranks() const {
    return roster_.members.empty() && evidence_.may_requeue && evidence_.store.is_running &&
           !has_spare_to_come();
  }

  void review_slot(size_t index) {
    Slot& slot = roster_.slots[index];
    const bool was_lost = std::exchange(slot.is_lost, has_lost_node(slot));
    if (!slot.is_lost) {
      if (was_lost) lines_.push_back(fmt::format("node {} is back", slot.node));
      return;
    }
    std::vector<uint32_t> done;
    for (const uint32_t rank : slot.ranks) {
      if (roster_.members.empty() && is_done(slot, rank)) done.push_back(rank);
    }
    // Their work has gone with a dead store, which cannot resume without them.
    if (all_others_wait()) done.clear();
    if (done.size() == slot.ranks.size()) return;
    recall_reserve();
    const auto spare = std::ranges::find_if(roster_.spares, [&](const std::string& node) {
      return health_of(node) == NodeHealth::kAnswering;
    });
    const char* obstacle =
        spare == roster_.spares.end() ? "no spare is ready" : obstacle_to_move(slot);
    if (obstacle != nullptr) {
      roster_.needs_nodes |= must_requeue_for_ranks();
      if (was_lost) return;
      lines_.push_back(
          fmt::format("node {} is lost with {}, and {}", slot.node, ranks_of(slot), obstacle));
      return;
    }
    lines_.push_back(
        fmt::format("node {} is lost; restarting {} on {}", slot.node, ranks_of(slot), *spare));
    // Processes that a running store knows may have copies, so review_old_ranks decides on those.
    const bool never_joined = evidence_.cut_off_spares.contains(slot.node) &&
                              count_in(evidence_.store.restarted, slot) == 0;
    const bool keeps_nothing = !evidence_.store.is_running || never_joined;
    if (keeps_nothing) roster_.evicted.push_back(slot.node);
    if ((keeps_nothing || count_in(evidence_.store.silent, slot) > 0) &&
        health_of(slot.node) != NodeHealth::kGone) {
      roster_.reserves.push_back(slot.node);
    }
    slot = {*spare, slot.ranks, slot.moves + 1, std::move(done)};
    roster_.spares.erase(spare);
    if (!roster_.members.empty()) roster_.members[roster_.member_in(index)].has_moved = true;
  }

  // A task posts a server's exit code only once it will not restart that. If a node is lost too,
  // the job may be requeued instead.
  [[nodiscard]] bool has_store_ended_for_good() const {
    if (evidence_.store.is_running || !has_any_rank_ended()) return false;
    if (roster_.launch == 0) return true;
    return !evidence_.store.has_finished &&
           std::ranges::all_of(roster_.slots, [&](const Slot& slot) {
             return slot.is_lost ? !evidence_.may_requeue
                                 : code_of(slot, slot.resident()).has_value();
           });
  }

  void end_member(uint32_t member, std::string_view why) {
    lines_.push_back(fmt::format("member {} {}", member, why));
    roster_.members[member].exit_code = 1;
    roster_.members[member].must_be_killed = roster_.launch != 0;
  }

  // It has lost a node, or has failed when no step can start.
  void review_stranded_member(uint32_t member, bool is_cut_short) {
    const bool has_store = evidence_.store.is_running || !evidence_.store.waiting.empty();
    const bool can_move = std::ranges::none_of(roster_.slots_of(member),
                                               [&](const Slot& slot) { return is_stuck(slot); });
    if (evidence_.can_start_steps && has_store && can_move && has_spare_to_come()) return;
    if (evidence_.may_requeue) {
      roster_.needs_nodes = true;
    } else {
      end_member(member, is_cut_short ? "cannot go on without its node"
                                      : "cannot go on without the batch node, which starts steps");
    }
  }

  // MPI fails as soon as a node does, and srun may exit with 0 without a lost node's tasks. So an
  // exit code is the member's own only once all its nodes have reported since. Nor is it while
  // a new store loads, which turns the last one's members away.
  void review_member(uint32_t member) {
    MemberRun& run = roster_.members[member];
    if (run.exit_code) return;
    if (!has_gone_back_) follow_progress(roster_, member, evidence_);
    const std::span<const Slot> slots = roster_.slots_of(member);
    const std::optional<uint32_t> code = code_of({true, member, run.attempt});
    const auto since = evidence_.rounds_since_failure.find(member);
    const bool ended_alone = code && !evidence_.store.is_loading && !run.has_moved &&
                             since != evidence_.rounds_since_failure.end() &&
                             since->second > kRoundsToJudge &&
                             std::ranges::all_of(slots, [&](const Slot& slot) {
                               return health_of(slot.node) == NodeHealth::kAnswering;
                             });
    const bool has_failed = code.value_or(0) != 0;
    const bool must_wait =
        (has_failed && awaits_recovery(roster_, member, evidence_)) || evidence_.may_lose_steps;
    if (code == 0 && ended_alone) {
      run.exit_code = 0;
    } else if (is_store_gone_) {
      end_member(member, roster_.launch == 0
                             ? "has no store, as that did not start"
                             : "has no store, as all its ranks have ended for good");
    } else if (const bool is_cut_short = std::ranges::any_of(slots, &Slot::is_lost);
               is_cut_short || (has_failed && !evidence_.can_start_steps)) {
      review_stranded_member(member, is_cut_short);
    } else if (run.has_moved) {
      lines_.push_back(fmt::format("restarting member {}", member));
      run.restart();
    } else if (must_wait) {
      return;
    } else if (ended_alone) {
      lines_.push_back(fail_member(roster_, member, *code));
    } else if (auto line = fail_if_hung(roster_, member, evidence_)) {
      lines_.push_back(std::move(*line));
    }
  }

  void review_awaited() {
    const StoreNews& store = evidence_.store;
    roster_.awaited.clear();
    for (const Slot& slot : roster_.slots) {
      const bool will_move =
          has_spare_to_come() && count_in(store.down, slot) == slot.ranks.size() &&
          (health_of(slot.node) >= NodeHealth::kQuiet || count_in(store.silent, slot) > 0);
      for (const uint32_t rank : slot.ranks) {
        if (!store.absent.contains(rank) || is_done(slot, rank)) continue;
        const bool is_starting = slot.moves > 0 && !slot.is_lost && !code_of(slot, rank) &&
                                 !store.restarted.contains(rank);
        if (will_move || is_starting) roster_.awaited.push_back(rank);
      }
    }
  }

  [[nodiscard]] bool has_spare_to_come() const {
    return std::ranges::any_of(roster_.spares, [&](const std::string& node) {
      return health_of(node) < NodeHealth::kSilent;
    });
  }

  [[nodiscard]] bool has_no_last_process(const Slot& slot, uint32_t rank) const {
    // A failure on a lost node is the node's, unless a spare could have done the work.
    if (code_of(slot, rank)) return slot.is_lost && !has_spare_to_come();
    // A rank that was restarted as the store closed has nothing to join.
    return slot.is_lost || (slot.moves > 0 && evidence_.store.has_finished &&
                            !evidence_.store.restarted.contains(rank));
  }

  void name_members_given_up() {
    for (uint32_t member = 0; member < roster_.members.size(); ++member) {
      if (roster_.members[member].failures <= kMostMemberFailures) continue;
      lines_.push_back(
          fmt::format("the job fails, as member {0} kept failing; see member-{0}.out", member));
    }
  }

  // The highest of all that ended on nodes that are still there.
  std::optional<uint32_t> exit_code() {
    std::optional<uint32_t> highest;
    std::vector<uint32_t> unfinished;
    if (!have_members_ended(roster_, evidence_)) return std::nullopt;
    for (const MemberRun& run : roster_.members) highest = std::max(highest, run.exit_code);
    for (const Slot& slot : roster_.slots) {
      for (const uint32_t rank : slot.ranks) {
        const std::optional<uint32_t> code = code_of(slot, rank);
        if (code != 0 && has_no_last_process(slot, rank)) {
          // Its work, which may go on after close, is undone though a spare was wanted for it.
          if (roster_.members.empty() &&
              (!slot.is_lost || has_spare_to_come() || evidence_.needs_every_rank)) {
            unfinished.push_back(rank);
          }
          continue;
        }
        if (!code) return std::nullopt;
        highest = std::max(highest, code);
      }
    }
    name_members_given_up();
    if (unfinished.empty()) return highest.value_or(1);
    lines_.push_back(
        fmt::format("the job fails, as the store closed before a spare could finish rank {}",
                    fmt::join(unfinished, ", ")));
    return std::max(highest.value_or(1), 1U);
  }

  Roster& roster_;
  const Evidence& evidence_;
  bool has_gone_back_ = false;  // So the members' news is of attempts that are over.
  bool is_store_gone_ = false;
  std::vector<std::string> lines_;
};

}  // namespace

uint32_t nodes_left_over(size_t nodes, const std::vector<uint32_t>& wanted) {
  const size_t rest = nodes - std::min(nodes, std::reduce(wanted.begin(), wanted.end(), size_t{0}));
  const size_t sharers = std::ranges::count(wanted, 0U);
  return sharers > 0 ? rest % sharers : rest;
}

std::vector<uint32_t> share_nodes(size_t nodes, uint32_t spares, std::vector<uint32_t> wanted) {
  if (spares >= nodes) {
    throw std::invalid_argument(
        fmt::format("the job has {} nodes, so --spares must be below that", nodes));
  }
  const size_t named = std::reduce(wanted.begin(), wanted.end(), size_t{0});
  const size_t sharers = std::ranges::count(wanted, 0U);
  if (!wanted.empty() &&
      (named + sharers > nodes - spares || nodes_left_over(nodes - spares, wanted) > 0)) {
    const std::string others =
        named > 0 ? fmt::format(" and the {} that --nodes asks for", named) : "";
    throw std::invalid_argument(
        sharers > 0
            ? fmt::format("{} nodes, less {} spares{}, cannot be shared equally among {} members",
                          nodes, spares, others, sharers)
            : fmt::format("the job has {} nodes, but its members and {} spares take {}", nodes,
                          spares, named + spares));
  }
  if (sharers > 0)
    std::ranges::replace(wanted, 0U, static_cast<uint32_t>((nodes - spares - named) / sharers));
  return wanted;
}

Roster first_roster(const std::vector<NodeTasks>& tasks_by_node, uint32_t spares, uint32_t members,
                    std::vector<uint32_t> wanted) {
  const size_t nodes = tasks_by_node.size();
  wanted.resize(members);
  Roster roster{.members = std::vector<MemberRun>(members), .first_slots = {0}};
  for (const uint32_t width : share_nodes(nodes, spares, std::move(wanted))) {
    roster.first_slots.push_back(roster.first_slots.back() + width);
  }
  std::vector<uint32_t> working;
  for (const auto& [node, tasks] : tasks_by_node) {
    if (roster.slots.size() == nodes - spares) {
      roster.spares.push_back(node);
    } else {
      roster.slots.push_back({node, tasks});
      working.insert(working.end(), tasks.begin(), tasks.end());
    }
  }
  std::ranges::sort(working);
  for (Slot& slot : roster.slots) {
    for (uint32_t& rank : slot.ranks)
      rank = std::ranges::lower_bound(working, rank) - working.begin();
  }
  return roster;
}

std::vector<std::string> dispatch(Roster& roster, const Evidence& evidence) {
  return Dispatcher(roster, evidence).run();
}

}  // namespace holdfast::tools
