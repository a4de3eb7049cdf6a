#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "command/cli/command.h"
#include "command/cli/guest.h"
#include "testing/commands/demo_job.h"
#include "testing/commands/demo_rank.h"
#include "testing/harness/load/resources.h"

namespace holdfast::cli::demo_command {
namespace {

using namespace std::chrono_literals;

DemoPlan plan_for_this_machine() {
  const auto ranks_per_node =
      static_cast<uint32_t>(std::clamp<size_t>(harness::allowed_cores().size() / 8, 1, 4));
  const tools::Shape shape{.nodes = 16, .ranks_per_node = ranks_per_node, .nodes_per_domain = 4};
  return {.shape = shape, .ensemble = {.members = static_cast<int>(shape.ranks()), .steps = 72}};
}

bool same_bits(const std::vector<double>& a, const std::vector<double>& b) {
  return std::ranges::equal(std::as_bytes(std::span(a)), std::as_bytes(std::span(b)));
}

struct Arguments {
  bool json = false;
  std::vector<int> in_job;  // Members, steps, and milliseconds a step.
};

int demo(const Arguments& given) {
  const auto& [json, job] = given;
  if (!job.empty()) return run_demo_rank({job[0], job[1]}, job[2] * 1ms);
  DemoPlan plan = plan_for_this_machine();
  if (!json) {
    fmt::print(
        "Tidewater in small: a flood ensemble of {} members, with blocks of 64 KB to 8 MB,\n"
        "on {} processes as 16 nodes in 4 chassis. First a run with no faults, to compare with.\n",
        plan.ensemble.members, plan.shape.ranks());
    std::fflush(stdout);
  }
  const DemoResult calm = run_demo_job(plan);
  if (!json) {
    fmt::print("Done; requests took up to {} hops. Now the same with faults.\n\n",
               calm.longest_route_hops);
  }
  plan.step_time = 500ms;
  plan.faults = {{"power:domain=0@4", "chassis0 loses power, and rank 0 with it"},
                 {"kill:node=5,10@10", "node5 and node10 crash"},
                 {"pause:node=14@16+20", "node14 pauses for 20 s"}};
  plan.narrate = !json;
  const DemoResult stormy = run_demo_job(plan);

  const int tasks = plan.ensemble.members * plan.ensemble.steps;
  const bool same = std::ranges::equal(calm.final_states, stormy.final_states, same_bits);
  const bool once = calm.finished_once == tasks && stormy.finished_once == tasks;
  const bool kept = calm.verdict.ok() && stormy.verdict.ok();
  const bool passed = same && once && kept;
  const double stall_ms = Seconds(stormy.verdict.stall) / 1ms;
  if (json) {
    print_json({{"passed", passed},
                {"same_result", same},
                {"tasks", tasks},
                {"finished_once", stormy.finished_once},
                {"taken_over", stormy.taken_over},
                {"fenced", stormy.fenced},
                {"history_passes", kept},
                {"calls", stormy.verdict.calls},
                {"errors_on_healthy_ranks", stormy.verdict.healthy_errors},
                {"stall_ms", stall_ms},
                {"longest_route_hops", stormy.longest_route_hops}});
    return passed ? 0 : 1;
  }
  const auto mark = [](bool good) { return good ? "ok    " : "FAILED"; };
  fmt::print("\n{}  the result is bit for bit that of the run with no faults\n", mark(same));
  fmt::print("{}  {} of {} tasks finished exactly once ({} taken over, {} late ones refused)\n",
             mark(once), stormy.finished_once, tasks, stormy.taken_over, stormy.fenced);
  fmt::print("{}  all five promises hold in the history of {} plain calls beside them\n",
             mark(kept), stormy.verdict.calls);
  if (!kept) fmt::print("\n{}", to_text(calm.verdict.ok() ? stormy.verdict : calm.verdict));
  fmt::print("\n{} The longest stall was {:.0f} ms. Errors on healthy ranks: {}.\n",
             passed ? "Passed." : "FAILED.", stall_ms, stormy.verdict.healthy_errors);
  return passed ? 0 : 1;
}

void declare(CLI::App& app, Arguments& given) {
  app.add_flag("--json", given.json, "Print only the verdict, as JSON");
  app.add_option("--in-job", given.in_job)->expected(3)->group("");
}

const Command kDemo("demo", "Run a flood ensemble through a lost chassis, a crash and a pause",
                    declare, demo);

}  // namespace
}  // namespace holdfast::cli::demo_command
