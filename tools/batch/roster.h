#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"
#include "tools/batch/launch_exit.h"

// What the processes of `holdfast launch` tell each other, through files.
namespace holdfast::tools {

// What the user asked for. It does not change.
struct Orders {
  std::vector<std::string> command;
  std::string stage;  // The name by which a requeued job knows this launch again; may be empty.
  uint32_t spares = 0;
  uint32_t members = 0;  // If not 0, the ranks only store, and `command` runs as so many MPI jobs.
  bool respawns = false;
  bool requeues = false;  // At the time limit, or when it cannot go on without a spare.
  core::Duration lost_after = std::chrono::seconds(30);
  core::Duration save_before = std::chrono::seconds(300);

  std::string job;             // As squeue wants it.
  uint32_t restart_count = 0;  // A cron job's finished runs do not count.
  std::string submitted;       // As in JobStatus. Empty if Slurm did not answer.
  std::string batch_node;
  bool is_script = false;  // The script ended in `exec`, so nothing follows this launch.
  bool batch_node_manages_steps = false;  // Slurm's enable_stepmgr.
  std::string stage_file;                 // See note_success.
  std::string series;                     // Where to save a store that knows of no such place.
  std::string store_job;        // The ID of the batch job, as the store's record will have it.
  uint64_t earlier_launch = 0;  // That was on record before this one began.
  std::string turn;             // As in StoreOwner.
  std::string input;            // The batch script's standard input, if that is a file.
  uint64_t input_offset = 0;    // How much of it the script has read.
  std::string cpus_per_task;    // Empty if the job asked for no number.
  uint32_t member_tasks_per_node = 1;
  std::vector<std::pair<std::string, std::string>> slurm_variables;  // The batch script's.
  core::Duration period{};  // Between a node's reports, and between the supervisor's rounds.
  ExitPlan exit;
  HOLDFAST_FIELDS(command, stage, spares, members, respawns, requeues, lost_after, save_before, job,
                  restart_count, submitted, batch_node, batch_node_manages_steps, series, store_job,
                  earlier_launch, input, member_tasks_per_node, slurm_variables, period, is_script,
                  stage_file, input_offset, cpus_per_task, exit, turn)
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
  uint32_t failures = 0;  // Of its own, with all its nodes up.
  std::optional<uint32_t> exit_code;
  bool operator==(const MemberRun&) const = default;
  HOLDFAST_FIELDS(attempt, failures, exit_code)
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
  HOLDFAST_FIELDS(term, round, slots, spares, members, exit_code, needs_nodes, cut_off, launch,
                  evicted, reserves, awaited, has_stranded_ranks, old_ranks)

  [[nodiscard]] uint32_t size() const {
    size_t total = 0;
    for (const Slot& slot : slots) total += slot.ranks.size();
    return total;
  }
  [[nodiscard]] size_t slots_per_member() const { return slots.size() / members.size(); }
};

struct NodeReport {
  std::vector<uint32_t> tasks;  // Slurm's numbers for those of this node.
  uint64_t beat = 0;
  uint32_t step = 0;        // Slurm's number for it.
  bool is_cut_off = false;  // Ranks have moved here and have yet to open, and no rank answers it.
  HOLDFAST_FIELDS(tasks, beat, step, is_cut_off)
};

// A process that has ended: a rank after so many moves, or a member's attempt.
struct Ending {
  bool is_member = false;
  uint32_t number = 0;
  uint32_t run = 0;
  auto operator<=>(const Ending&) const = default;
};

}  // namespace holdfast::tools
