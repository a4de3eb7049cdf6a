#pragma once

#include <map>
#include <set>

#include "command/batch/roster.h"

// The supervisor's decisions, apart from all files, clocks and processes.
namespace holdfast::tools {

// What a node's reports and Slurm say of it.
enum class NodeHealth : uint8_t {
  kUnsure,     // It has not reported in every recent round.
  kAnswering,  // It has.
  kQuiet,      // It has missed a few rounds.
  kSilent,     // It has missed them, or its ranks have been silent, for Orders::lost_after.
  kGone,       // Slurm has taken it out of the job, or it has been drained.
};

// What the store says of its ranks.
struct StoreNews {
  bool is_running = false;
  bool has_finished = false;
  bool is_unreachable = false;  // It has started and not finished, but does not answer.
  bool has_lost_keys = false;   // That is why, so no wait will help.
  bool is_loading = false;      // Its snapshot.
  bool saves_itself = false;
  bool is_sound = false;              // No key is known to be unavailable or lost.
  uint64_t launch = 0;                // 0 until the job's own store is on record.
  std::vector<core::Member> members;  // By rank, while it runs.
  std::set<uint32_t> down;
  std::set<uint32_t> dead;       // Of those that are down.
  std::set<uint32_t> silent;     // Likewise.
  std::set<uint32_t> absent;     // Likewise: those that have not called close.
  std::set<uint32_t> drained;    // Likewise: those that have handed over.
  std::set<uint32_t> restarted;  // Of the ranks that have moved, those that have rejoined.
  std::set<uint32_t> waiting;    // If no rank answers: restarts that have yet to open.
};

// What a member's processes have told since the last round.
struct MemberNews {
  bool has_progressed = false;
  bool has_waited = false;
  std::optional<int64_t> step;
  std::string stopped;  // Names one of them, if any does not run.
  std::vector<core::AwaitedKey> awaited;
  std::string behind;  // Likewise, if all that wait have saved a step that it has yet to reach.

  // One process may wait on behalf of the others, but not for one that is stopped or behind.
  [[nodiscard]] bool is_excused() const { return has_waited && stopped.empty() && behind.empty(); }
};

struct Evidence {
  std::map<std::string, NodeHealth> nodes;
  std::set<std::string> cut_off_spares;  // Silent, as the ranks that moved there cannot rejoin.
  std::set<std::string> stuck_nodes;  // They no longer report, and their ranks cannot be drained.
  std::map<Ending, uint32_t> exit_codes;
  std::map<uint32_t, uint32_t> rounds_since_failure;  // By member.
  StoreNews store;
  bool may_requeue = false;
  bool needs_every_rank = false;           // As in Orders.
  bool can_start_steps = true;             // Not once a batch node that manages them is lost.
  bool may_lose_steps = false;             // That node is in doubt.
  bool may_delay_steps = false;            // The scheduler does not answer.
  std::map<uint32_t, MemberNews> members;  // Those whose attempt has attached.
  std::set<uint32_t> held_back;            // Members whose last step Slurm has yet to end.
  core::Duration now{};                    // Since 1970. It is only shown, and decides nothing.
  core::Duration period{};                 // These two are as in Orders.
  core::Duration hung_after{};
};

// Rounds after which a node that reports is known to have outlived an event, and one that does not
// is quiet.
inline constexpr uint32_t kRoundsToJudge = 3;
inline constexpr uint32_t kMostMemberFailures = 3;

struct NodeTasks {
  std::string node;
  std::vector<uint32_t> tasks;  // As Slurm and MPI number them.
};

// Throws std::invalid_argument if the nodes are too few, or cannot be shared out among the members.
// `wanted` is as Orders::nodes_by_member() gives it. Returns that with no 0.
std::vector<uint32_t> share_nodes(size_t nodes, uint32_t spares, std::vector<uint32_t> wanted);
// How many of `nodes` are left over if the members get as many as they can share.
uint32_t nodes_left_over(size_t nodes, const std::vector<uint32_t>& wanted);

// Makes a rank of each task but those of the last `spares` nodes, in the order of their numbers.
// Throws as above.
Roster first_roster(const std::vector<NodeTasks>& tasks_by_node, uint32_t spares, uint32_t members,
                    std::vector<uint32_t> wanted = {});

// Moves lost nodes' slots to spares, restarts members and ends the launch. Returns what it did.
std::vector<std::string> dispatch(Roster& roster, const Evidence& evidence);

}  // namespace holdfast::tools
