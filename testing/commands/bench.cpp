#include "command/cli/command.h"
#include "testing/harness/bench/store_target.h"

namespace holdfast::cli::bench_command {
namespace {

struct Arguments {
  bench::Plan plan;
  uint32_t ranks_per_node = 1;
  uint32_t copies = 0;
  uint32_t links = 0;
};

int run(const Arguments& arguments) {
  if (arguments.plan.in_job) return bench::run_rank(arguments.plan);
  if (arguments.plan.clients % arguments.ranks_per_node != 0) {
    throw std::invalid_argument("--ranks must be a multiple of --ranks-per-node");
  }
  const uint32_t nodes = arguments.plan.clients / arguments.ranks_per_node;
  tools::JobOptions options{.shape = {.nodes = nodes,
                                      .ranks_per_node = arguments.ranks_per_node,
                                      .nodes_per_domain = std::max(nodes / 8, 1U)}};
  if (arguments.copies != 0) {
    options.environment["HOLDFAST_COPIES"] = std::to_string(arguments.copies);
  }
  if (arguments.links != 0) options.environment["HOLDFAST_LINKS"] = std::to_string(arguments.links);
  return bench::launch_clients(std::move(options));
}

void declare(CLI::App& app, Arguments& arguments) {
  arguments.plan.declare(app);
  app.add_option("--ranks-per-node", arguments.ranks_per_node, "Ranks that count as one node")
      ->check(CLI::Range(1, 1024));
  app.add_option("--copies", arguments.copies, "Default: as HOLDFAST_COPIES")
      ->check(CLI::Range(core::kMinCopies, uint32_t{core::kMaxCopies}))
      ->default_str("");
  app.add_option("--links", arguments.links, "Default: as HOLDFAST_LINKS")
      ->check(CLI::Range(1, 1'000'000))
      ->default_str("");
}

const Command kBench("bench", "Run a job under load, check every answer and report its speed",
                     declare, run);

}  // namespace
}  // namespace holdfast::cli::bench_command
