#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "command/batch/scheduler.h"

// Slurm's commands, and what they print.
namespace holdfast::tools {

std::unique_ptr<Scheduler> slurm_scheduler(Orders orders);

std::string own_slurm_node();
void add_cpus_per_task(const Orders& orders, Launch& srun);
// An srun that shares the nodes with the ranks. Slurm's variables are those of the batch script, as
// those of the caller's step would shape the new one.
Launch step_launch(const Orders& orders, const std::vector<std::string>& words);

// A command such as squeue, without the variables by which a user changes what it selects or shows.
Launch slurm_command(std::vector<std::string> words);
// Whether such a command, by its output, has failed for want of an answer, and was not refused.
bool is_slurm_unreachable(const std::string& output);
Launch status_query(const std::string& job);
std::optional<JobStatus> parse_status(std::string_view output);
// Waits for the answer. Nothing if there is none in time.
std::optional<JobStatus> ask_status(const std::string& job,
                                    core::Duration timeout = std::chrono::seconds(60));

// The time between Slurm's SIGTERM and its SIGKILL. Nothing if there is no answer in time.
std::optional<core::Duration> ask_kill_wait(core::Duration timeout);

inline constexpr std::string_view kLaunchStepName = "ranks";
// The highest number of a running step of that name, or 0. Nothing if Slurm does not answer.
std::optional<uint32_t> ask_last_launch_step(const std::string& job);

// A task of a job array is ARRAY_TASK to scancel, which may refuse its own ID. Any other is `job`.
std::string ask_name_to_cancel(const std::string& job);

// Whether Slurm says that it is ending that job, whose processes may still run.
bool ask_is_completing(const std::string& job);

// These four wait out a controller that is busy or restarts. The first two give nothing if it
// stays silent.
std::optional<std::string> ask_comment(const std::string& job);  // A requeue keeps it.
// The times and the command of a job of scrontab. Empty for any other.
std::optional<std::string> ask_cron_line(const std::string& job);
std::string ask_working_directory(const std::string& job);  // Throws if there is no answer.
bool set_comment(const std::string& job, const std::string& comment);  // False if Slurm refuses.

// A job inherits SLURM_RESTART_COUNT from one that submits it, and keeps that until it is requeued
// itself. This sets the variable to what Slurm says, if it is set.
void correct_restart_count(const JobStatus& status);

// What `scontrol show topology` prints for the partition's own topology; empty if it has none.
std::string partition_topology(const std::string& partition);

// How to name a file to srun's --output. Throws std::invalid_argument if there is no way.
std::string output_pattern(std::filesystem::path file);

// Whether a task, by the messages of srun, died of a warning signal before it could block that.
bool has_warned_task(std::string_view srun_output);
// The nodes on which srun, by its messages, could not start its tasks.
std::vector<std::string> nodes_that_failed_launch(std::string_view srun_output);

}  // namespace holdfast::tools
