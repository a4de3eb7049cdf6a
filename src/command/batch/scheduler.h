#pragma once

#include <map>
#include <memory>

#include "command/batch/noticeboard.h"
#include "command/system/errand.h"

namespace holdfast::tools {

using Variables = std::map<std::string, std::string>;

struct JobStatus {
  std::string state;
  std::string reason;
  std::optional<core::Duration> time_left;  // Nothing if there is no limit.
  std::optional<core::Duration> time_limit;
  std::vector<std::string> nodes;  // Those that Slurm has not taken out.
  uint32_t requeues = 0;
  std::string submitted;  // The time, which a requeue renews.
  bool may_be_requeued = true;
  bool is_preempted = false;  // It still runs during its grace time.

  // Whether Slurm is ending the job because its script was killed, as it is when the batch node is
  // set down. A job that is cancelled, preempted or out of time has other reasons.
  [[nodiscard]] bool has_lost_script() const;
};

// Where a task has been started.
struct Seat {
  uint32_t number = 0;          // On its node.
  std::vector<uint32_t> tasks;  // These two are as in NodeReport.
  uint32_t step = 0;
  bool is_on_first_node = false;
};

// One start of a member.
struct MemberStep {
  uint32_t member = 0;
  uint32_t attempt = 0;
  std::vector<std::string> command;
  std::vector<std::string> nodes;
  uint32_t tasks_per_node = 1;
  Variables variables;
};

// What the processes of a launch need from the system that runs the job. Allocation has what only
// the script needs.
class Scheduler {
 public:
  virtual ~Scheduler() = default;

  [[nodiscard]] virtual std::string name() const = 0;
  [[nodiscard]] virtual std::filesystem::path submit_directory() const = 0;
  // Whether it says that it is ending that other job, whose processes may still run.
  [[nodiscard]] virtual bool is_ending(const std::string& job) const = 0;

  [[nodiscard]] virtual std::string own_node() const = 0;
  [[nodiscard]] virtual Seat own_seat() const = 0;
  // Its own variables for one of `nodes_ranks`, in a job of that size.
  [[nodiscard]] virtual Variables variables_of(uint32_t rank,
                                               const std::vector<uint32_t>& nodes_ranks,
                                               uint32_t size) const = 0;

  // Whether it can say what a SIGTERM means, and must be told when a job without a script is over.
  [[nodiscard]] virtual bool has_controller() const = 0;
  // An answer also shows that this node is not cut off. `witness` is another that lives, if any.
  [[nodiscard]] virtual Launch status_query(const std::string& witness) const = 0;
  [[nodiscard]] virtual std::optional<JobStatus> read_status(Errand& ended_query) const = 0;
  // The times, if they are known without a query.
  [[nodiscard]] virtual std::optional<JobStatus> fixed_times() const = 0;
  [[nodiscard]] virtual std::string lack_of_status() const = 0;  // In words.
  [[nodiscard]] virtual Launch requeue_command(const Noticeboard& board) const = 0;
  // What to run now and then, if anything, so that the job outlives its script's node.
  [[nodiscard]] virtual std::optional<Launch> sign_of_life() const = 0;

  // Returns 0 only if each of its processes has exited with 0.
  [[nodiscard]] virtual int run_step(const Noticeboard& board, const MemberStep& step) const = 0;
  // It ends a member's old processes in one of two ways: all from one node, or on each node.
  virtual void end_earlier_steps(const Noticeboard& board, uint32_t member) const = 0;
  virtual void end_outdated_processes(const Noticeboard& board, const Roster& roster) const = 0;
  // Until a member could start. Returns whether it had to wait.
  [[nodiscard]] virtual bool await_controller() const = 0;
};

std::unique_ptr<Scheduler> scheduler_for(const Orders& orders);

}  // namespace holdfast::tools
