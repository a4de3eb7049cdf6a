#include <fmt/format.h>
#include <unistd.h>

#include <thread>

#include "cli/command.h"
#include "cli/guest.h"
#include "guest/attach.h"
#include "tools/status/health_text.h"

namespace holdfast::cli {
namespace {

constexpr int kExitKeysUnusable = 2;

struct Arguments {
  GuestOptions guest;
  bool watch = false;
  bool prometheus = false;
  double interval_seconds = 1;
};

void print(const Arguments& arguments, const tools::HealthReport& health) {
  if (arguments.guest.json) {
    print_json(health);
  } else if (arguments.prometheus) {
    fmt::print("{}", tools::health_metrics(health));
  } else {
    const char* before = !arguments.watch ? "" : isatty(STDOUT_FILENO) != 0 ? "\x1b[H\x1b[J" : "\n";
    fmt::print("{}{}", before, tools::health_text(health));
  }
  std::fflush(stdout);
}

int status(const Arguments& arguments) {
  const auto job = core::attach(arguments.guest.dir);
  core::Reading earlier = core::read_job(*job, fetch_view(*job));
  while (true) {
    std::this_thread::sleep_until(earlier.time +
                                  std::chrono::duration<double>(arguments.interval_seconds));
    core::Reading now = core::read_job(*job, fetch_view(*job, earlier.view));
    const tools::HealthReport health = core::assess(earlier, now);
    print(arguments, health);
    if (!arguments.watch || now.view->closing()) {
      return health["ranges"]["unavailable"] == 0 ? 0 : kExitKeysUnusable;
    }
    earlier = std::move(now);
  }
}

void declare(CLI::App& app, Arguments& arguments) {
  arguments.guest.declare(app);
  app.add_flag("--prometheus", arguments.prometheus, "Report in Prometheus's text format")
      ->excludes("--json");
  app.add_flag("--watch", arguments.watch, "Report after every interval, until the job ends");
  app.add_option("--interval", arguments.interval_seconds, "Seconds over which rates are measured")
      ->check(seconds_between(0.05, 86400))
      ->capture_default_str();
}

const Command kStatus("status", "Say whether a job's data is safe now", declare, status);

}  // namespace
}  // namespace holdfast::cli
