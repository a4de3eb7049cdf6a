// `holdfast bench`, aimed at a Valkey cluster on this machine. compare.py starts the cluster.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstdlib>

#include "bench/valkey_target.h"
#include "testing/harness/bench/run.h"

int main(int argc, char** argv) try {
  using namespace holdfast::bench;
  CLI::App app("Holdfast's benchmark, against a Valkey cluster on loopback");
  Plan plan;
  ValkeyOptions valkey;
  std::vector<pid_t> servers;
  plan.declare(app);
  app.add_option("--ports", valkey.ports, "The primaries' ports, in the order of their slots")
      ->required()
      ->delimiter(',');
  app.add_option("--replicas", valkey.replicas, "What WAIT waits for")->check(CLI::Range(0, 9));
  app.add_flag("--split", valkey.split, "Gets and puts use separate connections");
  app.add_option("--servers", servers, "The servers' process IDs")->delimiter(',');
  CLI11_PARSE(app, argc, argv);
  if (plan.mode == "calls" || plan.mode == "compute") {
    throw std::invalid_argument("that mode is for Holdfast alone");
  }
  const char* rank_text = std::getenv("HOLDFAST_RANK");
  if (!plan.in_job || rank_text == nullptr) {
    return launch_clients({.shape = {.nodes = plan.clients}});
  }

  const auto rank = static_cast<uint32_t>(std::stoul(rank_text));
  if (plan.pin) pin_to_core(rank);
  const auto make_target = [&] { return connect_valkey(valkey); };
  Run run(plan, make_target, rank, plan.clients, servers);
  run.fill();
  run.measure();
  return run.finish();
} catch (const std::exception& error) {
  fmt::print(stderr, "bench_valkey: {}\n", error.what());
  return 1;
}
