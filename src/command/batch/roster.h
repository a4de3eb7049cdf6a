#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/types.h"
#include "client/policy/member_pulse.h"
#include "command/batch/launch_exit.h"

// What the processes of `holdfast launch` tell each other, through files.
namespace holdfast::tools {

// What some of an ensemble's members run.
struct Program {
  std::vector<std::string> command;
  uint32_t members = 0;
  uint32_t nodes = 0;           // Of each member. With 0, they share those that the others leave.
  uint32_t tasks_per_node = 0;  // With 0, as many as the job has.
  HOLDFAST_FIELDS(command, members, nodes, tasks_per_node)
};

struct MemberPlace {
  uint32_t program = 0;
  uint32_t number = 0;  // Among that program's members.
};

// For a job without Slurm. The commands are as in hosts/commands.h.
struct HostOrders {
  std::vector<std::pair<std::string, uint32_t>> hosts;  // With their tasks. None under Slurm.
  std::vector<std::string> remote;
  std::vector<std::string> mpi;
  std::vector<std::string> probe;     // Succeeds if this node reaches the host.
  std::vector<std::string> resubmit;  // May be empty.
  bool routes_mpi = false;            // Its launcher is to reach hosts by `remote`.
  bool ends_with_first_host = false;
  core::Duration seals_without_first_host{};  // After so long a silence, if it ends with that.
  std::vector<std::string> limit_query;       // Empty unless the batch system has given the limit.
  core::Duration time_limit{};                // 0 if there is none.
  core::Duration ends_at{};                   // Since 1970.
  std::string working_directory;
  // The script's own variables, and those that the launch adds for its processes.
  std::vector<std::pair<std::string, std::string>> inherited;
  std::vector<std::pair<std::string, std::string>> added;
  uint32_t umask = 0;                  // These two are the script's too.
  std::vector<uint64_t> limits;        // The soft ones, by the resource's number.
  std::vector<uint32_t> member_tasks;  // By member: its processes on each host.
  HOLDFAST_FIELDS(hosts, remote, mpi, probe, resubmit, routes_mpi, ends_with_first_host, time_limit,
                  ends_at, seals_without_first_host, limit_query, working_directory, inherited,
                  added, umask, limits, member_tasks)

  // Whether a SIGTERM to the script means that the whole job is about to be killed.
  [[nodiscard]] bool saves_on_sigterm() const {
    return ends_with_first_host || time_limit > core::Duration{};
  }
};

// What the user asked for. It does not change.
struct Orders {
  std::vector<std::string> command;
  std::string stage;  // The name by which a requeued job knows this launch again; may be empty.
  uint32_t spares = 0;
  uint32_t members = 0;           // If not 0, the ranks only store, beside so many MPI jobs.
  std::vector<Program> programs;  // Of those, in their order. `command` has the words of all.
  core::Duration hung_after{};    // With 0, no member is ever taken for hung.
  bool respawns = false;
  bool requeues = false;          // At the time limit, or when it cannot go on without a spare.
  bool needs_every_rank = false;  // The user has asked for spares, restarts or requeues.
  core::Duration lost_after = std::chrono::seconds(30);
  core::Duration save_before = std::chrono::seconds(300);

  std::string job;             // As squeue wants it, or the name that the user gave.
  uint32_t restart_count = 0;  // A cron job's finished runs do not count.
  std::string submitted;       // As in JobStatus. Empty if Slurm did not answer.
  std::string batch_node;
  bool is_script = false;  // The script ended in `exec`, so nothing follows this launch.
  bool batch_node_manages_steps = false;  // As with Slurm's enable_stepmgr.
  std::string stage_file;                 // See note_success.
  std::string series;                     // Where to save a store that knows of no such place.
  std::string store_job;        // The ID of the batch job, as the store's record will have it.
  uint64_t earlier_launch = 0;  // That was on record before this one began.
  std::string turn;             // As in StoreOwner.
  std::string input;            // The batch script's standard input, if that is a file.
  uint64_t input_offset = 0;    // How much of it the script has read.
  std::string cpus_per_task;    // Empty if the job asked for no number.
  uint32_t member_tasks_per_node = 1;                                // Under Slurm.
  std::vector<std::pair<std::string, std::string>> slurm_variables;  // The batch script's.
  core::Duration period{};  // Between a node's reports, and between the supervisor's rounds.
  ExitPlan exit;
  HostOrders on_hosts;
  HOLDFAST_FIELDS(command, stage, spares, members, respawns, requeues, lost_after, save_before, job,
                  restart_count, submitted, batch_node, batch_node_manages_steps, series, store_job,
                  earlier_launch, input, member_tasks_per_node, slurm_variables, period, is_script,
                  stage_file, input_offset, cpus_per_task, exit, turn, programs, hung_after,
                  needs_every_rank, on_hosts)

  [[nodiscard]] bool is_under_slurm() const { return on_hosts.hosts.empty(); }
  [[nodiscard]] MemberPlace place_of(uint32_t member) const {
    MemberPlace place{0, member};
    while (place.number >= programs.at(place.program).members) {
      place.number -= programs[place.program++].members;
    }
    return place;
  }
  [[nodiscard]] std::vector<uint32_t> nodes_by_member() const {
    std::vector<uint32_t> nodes;
    for (const Program& each : programs) nodes.insert(nodes.end(), each.members, each.nodes);
    return nodes;
  }
};

// The ranks that began on one node, and where they run now.
struct Slot {
  std::string node;
  std::vector<uint32_t> ranks;  // Ascending, and never empty.
  uint32_t moves = 0;
  std::vector<uint32_t> done;  // Ranks that had exited with 0 before the last move.
  bool is_lost = false;        // Until its node answers again, or it moves.
  // One that runs on `node`, or has. Those that are done stayed behind.
  [[nodiscard]] uint32_t resident() const {
    return *std::find_if(ranks.begin(), ranks.end() - 1,
                         [&](uint32_t rank) { return std::ranges::count(done, rank) == 0; });
  }
  bool operator==(const Slot&) const = default;
  HOLDFAST_FIELDS(node, ranks, moves, done, is_lost)
};

// One MPI job of an ensemble. The members share out the slots in order.
struct MemberRun {
  uint32_t attempt = 0;
  uint32_t failures = 0;  // Of its own, with all its nodes up, since it passed `failed_step`.
  std::optional<uint32_t> exit_code;
  bool must_be_killed = false;  // It has been given up while it ran.
  std::optional<int64_t> step;
  std::optional<int64_t> failed_step;  // The highest from which it has failed.
  std::optional<uint32_t> attached;    // The last attempt that has.
  core::Duration progressed{};         // Or started, as in Evidence::now. 0 until its first round.
  uint32_t idle_rounds = 0;            // Since it last made progress or waited.
  bool has_moved = false;              // This attempt has lost a node to a spare.
  bool is_excused = false;             // It has failed while one of its nodes or the store had.
  uint32_t outage_rounds = 0;  // For which it has waited for the store, since it passed a step.

  [[nodiscard]] bool is_given_up() const { return exit_code.value_or(0) != 0; }
  void restart() {
    ++attempt;
    has_moved = false;
    is_excused = false;
    progressed = {};
    idle_rounds = 0;
  }
  bool operator==(const MemberRun&) const = default;
  HOLDFAST_FIELDS(attempt, failures, exit_code, must_be_killed, step, failed_step, attached,
                  progressed, idle_rounds, has_moved, is_excused, outage_rounds)
};

// A member's attempt may take several starts, which its low bits count.
inline constexpr int kBitsOfStart = 20;
inline uint32_t attempt_of(const core::GuestLife& life) {
  return static_cast<uint32_t>(life.start >> kBitsOfStart);
}

// Keeps the few that have been awaited longest, longest first.
inline void add_awaited(std::vector<core::AwaitedKey>& keys, core::AwaitedKey added) {
  if (const auto same = std::ranges::find(keys, added.key, &core::AwaitedKey::key);
      same != keys.end()) {
    added.for_time = std::max(added.for_time, same->for_time);
    keys.erase(same);
  }
  const auto place =
      std::ranges::upper_bound(keys, added.for_time, std::greater(), &core::AwaitedKey::for_time);
  keys.insert(place, std::move(added));
  keys.resize(std::min(keys.size(), core::kMostAwaitedKeys));
}

// One process stands for all on its node that are at the same point, and wait or do not.
struct ProcessSigns {
  std::optional<core::SavePoint> point;
  bool is_waiting = false;
  uint32_t process = 0;
  HOLDFAST_FIELDS(point, is_waiting, process)
};

// The pulses that one node has had from one attempt of a member.
struct MemberSigns {
  uint32_t member = 0;
  uint32_t attempt = 0;
  uint64_t progress = 0;  // How many told of that,
  uint64_t waits = 0;     // and of a wait.
  std::optional<int64_t> step;
  std::optional<uint32_t> stopped_process;  // It is attached, and sends none.
  std::vector<core::AwaitedKey> awaited;
  std::vector<ProcessSigns> processes;
  HOLDFAST_FIELDS(member, attempt, progress, waits, step, stopped_process, awaited, processes)
};

// The processes on a node whose ranks have moved to a spare.
struct OldRanks {
  std::string node;
  uint64_t launch = 0;
  std::vector<core::Member> members;  // Those that the store has yet to replace.
  bool may_run_on = false;            // They were only silent, and have yet to be evicted.
  HOLDFAST_FIELDS(node, launch, members, may_run_on)
};

// Who runs where. Only the supervisor writes it.
struct Roster {
  uint32_t term = 0;  // Rises when a node takes over as supervisor.
  uint64_t round = 0;
  std::vector<Slot> slots;
  std::vector<std::string> spares;
  std::vector<MemberRun> members;
  std::optional<uint32_t> exit_code;  // Of the whole launch, once it is over.
  bool needs_nodes = false;           // A member or a dead store cannot go on without a requeue.
  std::string cut_off;  // The last supervisor's node, if it stood down for that reason.
  uint64_t launch = 0;  // Of the store that the members use. They wait until there is one.
  std::vector<std::string> evicted;   // Nodes that must end their ranks, as a spare has them now.
  std::vector<std::string> reserves;  // Replaced nodes that were only silent.
  std::vector<uint32_t> awaited;  // Ranks whose work a spare is to do, so the store must stay open.
  bool has_stranded_ranks = false;  // See DeadStoreWatch.
  std::vector<OldRanks> old_ranks;
  std::vector<uint32_t> first_slots;  // Of each member, and then the number of slots.
  uint32_t vain_rounds = 0;           // See end_vain_waits.
  HOLDFAST_FIELDS(term, round, slots, spares, members, exit_code, needs_nodes, cut_off, launch,
                  evicted, reserves, awaited, has_stranded_ranks, old_ranks, first_slots,
                  vain_rounds)

  [[nodiscard]] uint32_t size() const {
    size_t total = 0;
    for (const Slot& slot : slots) total += slot.ranks.size();
    return total;
  }
  [[nodiscard]] std::span<const Slot> slots_of(uint32_t member) const {
    return {slots.begin() + first_slots[member], slots.begin() + first_slots[member + 1]};
  }
  // The node that starts the member, or kills it.
  [[nodiscard]] const std::string& head_of(uint32_t member) const {
    const std::span<const Slot> own = slots_of(member);
    const auto living = std::ranges::find(own, false, &Slot::is_lost);
    return (members[member].must_be_killed && living != own.end() ? *living : own.front()).node;
  }
  [[nodiscard]] uint32_t member_in(size_t slot) const {
    return std::ranges::upper_bound(first_slots, slot) - first_slots.begin() - 1;
  }
};

struct NodeReport {
  std::vector<uint32_t> tasks;  // Slurm's numbers for those of this node.
  uint64_t beat = 0;
  uint32_t step = 0;        // Slurm's number for it.
  bool is_cut_off = false;  // Ranks have moved here and have yet to open, and no rank answers it.
  std::vector<MemberSigns> members;
  std::string site_problem;  // Why a rank could not find its failure domain here, if it could not.
  HOLDFAST_FIELDS(tasks, beat, step, is_cut_off, members, site_problem)
};

// A process that has ended: a rank after so many moves, or a member's attempt.
struct Ending {
  bool is_member = false;
  uint32_t number = 0;
  uint32_t run = 0;
  auto operator<=>(const Ending&) const = default;
};

// The process that kills a member's attempt. Its exit code must not pass for any attempt's.
inline Ending killer_of(uint32_t member, uint32_t attempt) {
  return {true, member, attempt | (1U << 31)};
}

}  // namespace holdfast::tools
