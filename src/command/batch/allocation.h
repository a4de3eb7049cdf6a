#pragma once

#include <memory>

#include "command/batch/job_token.h"
#include "command/batch/scheduler.h"
#include "wire/batch_job.h"

namespace holdfast::tools {

// Between the SIGTERM and the SIGKILL of tasks that are told to end. It is Slurm's own default.
inline constexpr core::Duration kTimeToEnd = std::chrono::seconds(30);
inline constexpr core::Duration kTimeToStart = std::chrono::seconds(300);  // For all tasks.

using NodeShares = std::vector<std::pair<std::string, uint32_t>>;  // With their tasks.

// The job's nodes, and the tasks on them, as the script sees them. It fills in the scheduler's part
// of the script's orders, which must outlast it.
class Allocation {
 public:
  virtual ~Allocation() = default;

  [[nodiscard]] virtual core::BatchJob job() const = 0;
  [[nodiscard]] virtual JobToken token() const = 0;
  [[nodiscard]] virtual NodeShares nodes() const = 0;               // As when the job began,
  [[nodiscard]] virtual std::vector<std::string> gone() const = 0;  // and those it has lost since.
  // What to add when a run is refused, as that speaks of Slurm.
  [[nodiscard]] virtual std::string advice_on_refusal() const = 0;
  // Takes the variables for the tasks, before the first start. It may leave files in `directory`.
  virtual void prepare(const std::filesystem::path& directory, const std::string& run_name,
                       const NodeShares& nodes, Variables variables) = 0;

  // A start that fails may be followed by another, with a new board.
  virtual void start_tasks(const Noticeboard& board, const NodeShares& nodes,
                           const std::vector<std::string>& left_out) = 0;
  [[nodiscard]] virtual bool has_start_failed() = 0;
  // The nodes to try again without, which may be none. Nothing if the same nodes deserve a try.
  [[nodiscard]] virtual std::optional<std::vector<std::string>> culprits(
      const std::vector<std::string>& suspects) = 0;
  [[nodiscard]] virtual std::string why_start_failed() const = 0;
  virtual void note_start(uint32_t step) = 0;  // All nodes have reported.

  // These two give the launch's exit code: if the job is being ended, and if all tasks are gone.
  [[nodiscard]] virtual std::optional<int> look_for_end(bool has_had_sigterm) = 0;
  [[nodiscard]] virtual std::optional<int> exit_of_tasks() = 0;
  // Whether the job is being ended, if a SIGTERM has left that open.
  [[nodiscard]] virtual std::optional<bool> settle_doubt() = 0;

  virtual void terminate_tasks() = 0;  // They save the store first.
  virtual void finish(bool was_interrupted) = 0;
  // A task has stayed in order to end the job, as this node seemed to be cut off.
  virtual void dismiss_task() = 0;
};

std::unique_ptr<Allocation> slurm_allocation(Orders& orders);

}  // namespace holdfast::tools
