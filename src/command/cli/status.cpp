// status and top.
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <optional>
#include <thread>

#include "client/api/failure.h"
#include "client/policy/ensemble_report.h"
#include "command/cli/attach_command.h"
#include "command/cli/command.h"
#include "command/cli/guest.h"
#include "command/launcher/job_end.h"
#include "command/status/ensemble_forms.h"
#include "command/status/health_metrics.h"
#include "command/status/health_text.h"
#include "command/system/files.h"
#include "command/system/say.h"
#include "node/directory/directory.h"
#include "node/guest/attach.h"

namespace holdfast::cli::status_command {
namespace {

constexpr int kExitKeysUnusable = 2;
constexpr int kExitNotSaved = 3;
constexpr int kExitMemberGivenUp = 4;

constexpr size_t kKeysInStatus = 10;
constexpr size_t kMembersInStatus = 10;

struct Arguments {
  GuestOptions guest;
  bool watch = false;
  bool prometheus = false;
  bool nodes = false;
  bool members = false;
  double interval_seconds = 1;
  size_t top_rows = 0;  // Only `top` has any.
};

std::string screen_of(const Arguments& arguments, const tools::HealthReport& health) {
  const bool is_top = arguments.top_rows > 0;
  std::string head = is_top ? tools::health_summary(health) : tools::health_text(health);
  if (health.contains("ensemble")) {
    const tools::HealthReport& ensemble = health["ensemble"];
    head +=
        fmt::format("{}\n{}", tools::ensemble_summary(ensemble),
                    tools::member_table(ensemble, is_top ? arguments.top_rows : kMembersInStatus));
  }
  if (!arguments.nodes) return head;
  return fmt::format("{}\n{}\n{}", head,
                     tools::node_table(health["nodes"], is_top ? arguments.top_rows : SIZE_MAX),
                     tools::key_table(health["keys"]));
}

void print(const Arguments& arguments, tools::HealthReport health, const core::Reading& earlier,
           const core::Reading& now) {
  if (arguments.nodes || arguments.prometheus) {
    health["nodes"] = core::assess_nodes(earlier, now);
    health["keys"] =
        core::assess_keys(now, arguments.top_rows > 0 ? arguments.top_rows : kKeysInStatus);
  }
  if (arguments.guest.json) {
    print_json(health);
  } else if (arguments.prometheus) {
    fmt::print("{}{}", tools::health_metrics(health), tools::node_metrics(health["nodes"], now));
  } else {
    const char* before = !arguments.watch ? "" : isatty(STDOUT_FILENO) != 0 ? "\x1b[H\x1b[J" : "\n";
    fmt::print("{}{}", before, screen_of(arguments, health));
  }
  tools::checked(std::fflush(stdout), "cannot write the output");
}

// Empty if the job has closed. Its ranks then stop answering, which says nothing about its health.
// A job that is only silent may carry on, and is waited for.
std::optional<core::Reading> read_unless_ended(core::Endpoint& job, const core::ViewPtr& last,
                                               const std::string& dir) {
  constexpr auto kProbeEvery = std::chrono::seconds(20);  // Each stays in a paused rank's backlog.
  std::chrono::steady_clock::time_point next_probe;
  for (bool is_silent = false;; std::this_thread::sleep_for(poll_pause(*last))) {
    try {
      core::Reading reading = core::read_job(job, fetch_view(job, last));
      const bool all_answered = std::ranges::all_of(reading.answered, std::identity{});
      const core::ViewPtr after = all_answered ? reading.view : fetch_view(job, reading.view);
      return after->closing() ? std::nullopt : std::optional(std::move(reading));
    } catch (const NoRankAnswers& silence) {
      if (!std::exchange(is_silent, true)) tools::say("holdfast: {}\n", silence.what());
      if (std::chrono::steady_clock::now() < next_probe) continue;
      if (tools::are_ports_closed(*last)) break;
      next_probe = std::chrono::steady_clock::now() + kProbeEvery;
    } catch (const core::Failure& failure) {
      if (failure.status != HOLDFAST_CLOSED) throw;
      break;
    }
  }
  if (tools::is_end_recorded(dir, *last)) return std::nullopt;
  throw std::runtime_error("the job is gone, and its record does not say that it closed");
}

int exit_code_of(const core::Reading& now, const tools::HealthReport& health) {
  if (!core::safety_in(now).is_usable()) return kExitKeysUnusable;
  const tools::HealthReport& snapshots = health["snapshots"];
  if (snapshots["failing"] == true || snapshots["overdue"] == true) return kExitNotSaved;
  return health.contains("ensemble") && tools::has_given_member_up(health["ensemble"])
             ? kExitMemberGivenUp
             : 0;
}

// It only reads a file, so it serves another account too, and a job that has ended.
int show_members(const Arguments& arguments) {
  const tools::HealthReport ensemble = core::read_ensemble_report(arguments.guest.dir);
  if (ensemble.is_null()) {
    throw std::runtime_error(fmt::format(
        "{:?} has no {}; only `holdfast launch --members` writes that, once its store has started",
        arguments.guest.dir, core::kEnsembleReportFile));
  }
  if (arguments.guest.json) {
    print_json(ensemble);
  } else if (arguments.prometheus) {
    fmt::print("{}", tools::ensemble_metrics(ensemble));
  } else {
    fmt::print("{}\n{}", tools::ensemble_summary(ensemble),
               tools::member_table(ensemble, SIZE_MAX));
  }
  return tools::has_given_member_up(ensemble) ? kExitMemberGivenUp : 0;
}

int status(const Arguments& arguments) {
  if (arguments.members) return show_members(arguments);
  const auto job = attach_command(arguments.guest.dir);
  core::Reading earlier = core::read_job(*job, fetch_view(*job));
  int exit_code = 0;
  do {
    std::this_thread::sleep_until(earlier.time +
                                  std::chrono::duration<double>(arguments.interval_seconds));
    std::optional<core::Reading> now =
        arguments.watch ? read_unless_ended(*job, earlier.view, arguments.guest.dir)
                        : core::read_job(*job, fetch_view(*job, earlier.view));
    if (!now) {
      const std::string unsaved = tools::why_unsaved(arguments.guest.dir, *earlier.view);
      if (unsaved.empty()) return exit_code == kExitNotSaved ? 0 : exit_code;
      tools::say("holdfast: {}\n", unsaved);
      return kExitNotSaved;
    }
    tools::HealthReport health = core::assess(earlier, *now);
    core::add_ensemble(health, arguments.guest.dir);
    print(arguments, health, earlier, *now);
    exit_code = exit_code_of(*now, health);
    earlier = std::move(*now);
  } while (arguments.watch);
  return exit_code;
}

void declare_shared(CLI::App& app, Arguments& arguments) {
  arguments.guest.declare(app);
  app.add_option("--interval", arguments.interval_seconds, "Seconds over which rates are measured")
      ->check(seconds_between(0.05, 86400))
      ->capture_default_str();
}

void declare_status(CLI::App& app, Arguments& arguments) {
  declare_shared(app, arguments);
  app.add_flag("--nodes", arguments.nodes, "Also list every node, and the busiest keys");
  app.add_flag("--prometheus", arguments.prometheus, "Report in Prometheus's text format")
      ->excludes("--json");
  app.add_flag("--watch", arguments.watch, "Report after every interval, until the job ends");
  app.add_flag(
         "--members", arguments.members,
         "Only list an ensemble's members, from a file that other accounts may be able to read")
      ->excludes("--watch", "--nodes");
}

void declare_top(CLI::App& app, Arguments& arguments) {
  arguments = {.watch = true, .nodes = true, .interval_seconds = 2, .top_rows = 8};
  declare_shared(app, arguments);
  app.add_flag_callback(
      "--once", [&arguments] { arguments.watch = false; }, "Report once, and exit");
  app.add_option("--rows", arguments.top_rows, "How many members, nodes and keys to show")
      ->check(CLI::Range(1, 100'000))
      ->capture_default_str();
}

const Command kStatus("status", "Say whether a job's data is safe now", declare_status, status);
const Command kTop("top", "Watch a job's slow and full nodes, and its hot keys", declare_top,
                   status);

}  // namespace
}  // namespace holdfast::cli::status_command
