#include "command/batch/slurm.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <cstring>
#include <thread>

#include "client/config/launcher.h"
#include "client/config/spare_cores.h"
#include "client/config/topology/host_lists.h"
#include "command/batch/signal_relay.h"

namespace holdfast::tools {
namespace {

constexpr core::Duration kLongestSlurmSilence = std::chrono::minutes(5);

// "[DAYS-][HOURS:]MINUTES:SECONDS". Anything else, such as UNLIMITED, is no time.
std::optional<core::Duration> slurm_time(std::string_view text) {
  constexpr std::array<int64_t, 4> kUnits{1, 60, 3600, 86'400};
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), absl::ByAnyChar("-:"));
  if (parts.size() < 2 || parts.size() > kUnits.size()) return std::nullopt;
  std::chrono::seconds total{};
  for (size_t index = 0; index < parts.size(); ++index) {
    uint32_t count = 0;
    if (!absl::SimpleAtoi(parts[parts.size() - 1 - index], &count)) return std::nullopt;
    total += std::chrono::seconds(count * kUnits[index]);
  }
  return total;
}

// The command's output. Nothing if Slurm refuses it, or stays silent.
std::optional<std::string> insist(const std::vector<std::string>& words) {
  using Clock = std::chrono::steady_clock;
  for (const auto deadline = Clock::now() + kLongestSlurmSilence; Clock::now() < deadline;
       std::this_thread::sleep_for(std::chrono::seconds(2))) {
    Errand errand(slurm_command(words));
    if (std::optional<std::string> output = errand.await()) return output;
    if (errand.exit_code() && !is_slurm_unreachable(errand.output())) break;
  }
  return std::nullopt;
}

}  // namespace

bool JobStatus::has_lost_script() const {
  return state != "RUNNING" && (reason == "JobLaunchFailure" || reason == "NodeDown" ||
                                reason.starts_with("RaisedSignal"));
}

std::string own_slurm_node() { return core::process_environment("SLURMD_NODENAME"); }

void add_cpus_per_task(const Orders& orders, Launch& srun) {
  // The option confines the step to its tasks' cores, even beside --whole. One a task goes unsaid.
  const bool needs_others =
      orders.cpus_per_task == "1" && !core::process_environment(core::kCoresVariable).empty();
  if (!orders.cpus_per_task.empty() && !needs_others)
    srun.command.push_back("--cpus-per-task=" + orders.cpus_per_task);
}

Launch step_launch(const Orders& orders, const std::vector<std::string>& words) {
  Launch launch{.command = {"srun", "--overlap", "--mem=0", "--export=ALL"},
                .environment = {orders.slurm_variables.begin(), orders.slurm_variables.end()},
                .hidden = {"SLURM_"}};
  launch.environment.erase("SLURM_GPUS");  // A total for all nodes.
  add_cpus_per_task(orders, launch);
  launch.command.insert(launch.command.end(), words.begin(), words.end());
  return launch;
}

Launch slurm_command(std::vector<std::string> words) {
  return {.command = std::move(words),
          .hidden = {"SQUEUE_", "SCANCEL_", "SCONTROL_", "SLURM_CLUSTERS=", "SLURM_TIME_FORMAT="}};
}

bool is_slurm_unreachable(const std::string& output) {
  return absl::StrContains(output, "Unable to contact") || absl::StrContains(output, "timed out");
}

Launch status_query(const std::string& job) {
  Launch launch = slurm_command(
      {"squeue", "--noheader", "--all", "--states=all", "--jobs=" + job,
       "--Format=RestartCnt:0|,State:0|,Reason:0|,TimeLeft:0|,TimeLimit:0|,NodeList:0|,"
       "SubmitTime:0|,Requeue:0|,PreemptTime:0"});
  launch.environment["SLURM_TIME_FORMAT"] = "%s";  // The same in every time zone.
  return launch;
}

std::optional<JobStatus> parse_status(std::string_view output) {
  for (const auto line : absl::StrSplit(std::string(output), '\n')) {
    std::vector<std::string> fields = absl::StrSplit(line, '|');
    uint32_t requeues = 0;
    if (fields.size() < 7 || !absl::SimpleAtoi(fields[0], &requeues)) continue;
    fields.resize(9);
    JobStatus status{fields[1], fields[2], slurm_time(fields[3]), slurm_time(fields[4]), {},
                     requeues,  fields[6]};
    status.may_be_requeued = fields[7] != "0";
    uint64_t preempted_at = 0;
    status.is_preempted = absl::SimpleAtoi(fields[8], &preempted_at) && preempted_at > 0;
    if (status.state == "RUNNING") status.nodes = core::expand_hosts(fields[5]);
    return status;
  }
  return std::nullopt;
}

std::optional<JobStatus> ask_status(const std::string& job, core::Duration timeout) {
  return parse_status(Errand(status_query(job)).await(timeout).value_or(""));
}

std::string ask_name_to_cancel(const std::string& job) {
  const std::optional<std::string> output =
      Errand(slurm_command({"squeue", "--noheader", "--all", "--jobs=" + job, "--format=%A|%i"}))
          .await(std::chrono::seconds(10));
  for (const auto line : absl::StrSplit(output.value_or(""), '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, '|');
    if (fields.size() == 2 && fields[0] == job && fields[1].find('_') != std::string::npos) {
      return fields[1];
    }
  }
  return job;
}

// The ID of one task of an array selects them all.
bool ask_is_completing(const std::string& job) {
  const std::optional<std::string> output =
      Errand(slurm_command({"squeue", "--noheader", "--all", "--jobs=" + job, "--format=%A|%T"}))
          .await(std::chrono::seconds(10));
  return absl::StrContains("\n" + output.value_or(""), "\n" + job + "|COMPLETING\n");
}

std::optional<core::Duration> ask_kill_wait(core::Duration timeout) {
  const std::string output =
      Errand(slurm_command({"scontrol", "show", "config"})).await(timeout).value_or("");
  for (const auto line : absl::StrSplit(output, '\n')) {
    const std::vector<std::string> words = absl::StrSplit(line, ' ', absl::SkipEmpty());
    if (uint32_t seconds = 0;
        words.size() > 2 && words[0] == "KillWait" && absl::SimpleAtoi(words[2], &seconds)) {
      return std::chrono::seconds(seconds);
    }
  }
  return std::nullopt;
}

std::optional<uint32_t> ask_last_launch_step(const std::string& job) {
  const std::optional<std::string> output =
      Errand(slurm_command(
                 {"squeue", "--noheader", "--all", "--steps", "--jobs=" + job, "--format=%i.%j"}))
          .await(std::chrono::seconds(10));
  if (!output) return std::nullopt;
  uint32_t last = 0;
  for (const auto line : absl::StrSplit(*output, '\n')) {
    const std::vector<std::string> words = absl::StrSplit(line, '.');  // Job, step and name.
    if (uint32_t step = 0;
        words.size() == 3 && words[2] == kLaunchStepName && absl::SimpleAtoi(words[1], &step)) {
      last = std::max(last, step);
    }
  }
  return last;
}

std::optional<std::string> ask_comment(const std::string& job) {
  const std::string text =
      insist({"squeue", "--noheader", "--all", "--jobs=" + job, "--format=comment|%k"})
          .value_or("");
  for (auto line : absl::StrSplit(text, '\n')) {
    if (absl::ConsumePrefix(&line, "comment|")) return line == "(null)" ? "" : std::string(line);
  }
  return std::nullopt;
}

std::optional<std::string> ask_cron_line(const std::string& job) {
  const std::optional<std::string> output = insist({"scontrol", "show", "job", job});
  if (!output) return std::nullopt;
  std::string times;
  std::string command;
  for (auto line : absl::StrSplit(*output, '\n')) {
    if (absl::ConsumePrefix(&line, "   CronJob=Yes ")) times = std::string(line);
    if (absl::ConsumePrefix(&line, "   Command=")) command = std::string(line);
  }
  return times.empty() ? "" : times + " " + command;
}

std::string ask_working_directory(const std::string& job) {
  const std::string text =
      insist({"squeue", "--noheader", "--all", "--jobs=" + job, "--format=directory|%Z"})
          .value_or("");
  for (auto line : absl::StrSplit(text, '\n')) {
    if (absl::ConsumePrefix(&line, "directory|")) return std::string(line);
  }
  throw std::runtime_error(
      "SLURM_SUBMIT_DIR is not set, and squeue does not give the job's working directory; set that "
      "variable to a directory that all nodes can write");
}

bool set_comment(const std::string& job, const std::string& comment) {
  return insist({"scontrol", "update", "JobId=" + job, "Comment=" + comment}).has_value();
}

void correct_restart_count(const JobStatus& status) {
  constexpr const char* kVariable = "SLURM_RESTART_COUNT";
  if (core::process_environment(kVariable).empty()) return;
  setenv(kVariable, std::to_string(status.requeues).c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
}

std::string partition_topology(const std::string& partition) {
  const auto show = [](std::string what, std::string name) {
    Errand errand(slurm_command({"scontrol", "show", std::move(what), std::move(name)}));
    if (const std::optional<std::string> output = errand.await()) return *output;
    throw std::runtime_error("scontrol failed: " + errand.output());
  };
  constexpr std::string_view kField = "Topology=";
  const std::vector<std::string> words =
      absl::StrSplit(show("partition", partition), absl::ByAnyChar(" \n"));
  for (const std::string& word : words) {
    if (word.starts_with(kField)) return show("topology", word.substr(kField.size()));
  }
  return {};
}

// Slurm drops every backslash from a pattern, but not from the working directory that it puts
// before one.
std::string output_pattern(std::filesystem::path file) {
  const auto has_backslash = [&] { return absl::StrContains(file.native(), '\\'); };
  if (has_backslash()) file = relative(file);
  if (has_backslash()) {
    throw std::invalid_argument(
        fmt::format("Slurm cannot write to {:?}, as it drops the backslash; set HOLDFAST_DIR to a "
                    "directory without one",
                    file.native()));
  }
  return absl::StrReplaceAll(file.native(), {{"%", "%%"}});
}

// As in "srun: error: n2: task 2: CPU time limit exceeded (core dumped)".
bool has_warned_task(std::string_view srun_output) {
  const std::string text = absl::StrReplaceAll(std::string(srun_output), {{" (core dumped)", ""}});
  const sigset_t signals = relayed_signals();
  for (int number = 1; number < SIGRTMIN; ++number) {
    const char* name = sigdescr_np(number);
    if (name == nullptr || sigismember(&signals, number) != 1) continue;
    if (absl::StrContains(text, fmt::format(": {}\n", name))) return true;
  }
  return absl::StrContains(text, ": Real-time signal ");
}

std::vector<std::string> nodes_that_failed_launch(std::string_view srun_output) {
  constexpr std::string_view kMark = " failed on node ";
  std::vector<std::string> nodes;
  for (const auto piece : absl::StrSplit(std::string(srun_output), '\n')) {
    const std::string line(piece);
    const size_t mark = line.find(kMark);
    if (mark == std::string::npos || !absl::StrContains(line, "Task launch for")) continue;
    const size_t start = mark + kMark.size();
    nodes.push_back(line.substr(start, line.find(':', start) - start));
  }
  return nodes;
}

}  // namespace holdfast::tools
