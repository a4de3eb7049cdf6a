#include "testing/harness/bench/plan.h"

#include <fmt/format.h>
#include <sched.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <fstream>
#include <vector>

#include "testing/harness/load/resources.h"

namespace holdfast::bench {

using harness::allowed_cores;

void Plan::declare(CLI::App& app) {
  clients = std::max<uint32_t>(static_cast<uint32_t>(allowed_cores().size()), 4);
  app.option_defaults()->always_capture_default();
  const auto add_size = [&](const char* name, size_t& bytes, const char* help) {
    app.add_option(name, bytes, help)
        ->transform(CLI::AsSizeValue(false).description(""))
        ->check(CLI::Range(sizeof(Stamp), core::kMaxValueBytes));
  };
  app.add_option(
         "--mode", mode,
         "closed: a fixed number in flight; open: a fixed rate; burst: all ranks at once; "
         "idle: no calls; compute: the open loop beside computation; calls: time each kind; "
         "step: write a block, make a burst of calls, wait for all ranks, read four blocks")
      ->check(CLI::IsMember({"closed", "open", "burst", "idle", "compute", "calls", "step"}));
  app.add_option("--ranks", clients, "Processes that make calls")->check(CLI::Range(1, 16384));
  app.add_option("--seconds", seconds, "How long to measure")->check(CLI::Range(0.05, 86400.0));
  app.add_option("--warm-up", warm_up_seconds, "Seconds of load before that")
      ->check(CLI::Range(0.0, 3600.0));
  app.add_option("--keys", keys, "Default: a million, or as many as make 2 GiB")
      ->check(CLI::Range(1U, 4'000'000'000U))
      ->default_str("");
  add_size("--value-size", value_bytes, "Such as 128 or 8MiB");
  app.add_option("--gets", get_share, "The share of calls that are gets; the rest are puts")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--skew", skew, "Zipf exponent of the keys; 0 is uniform")
      ->check(CLI::Range(0.0, 4.0));
  app.add_option("--in-flight", in_flight, "Calls at once on each rank, if closed, burst or step")
      ->check(CLI::Range(1, 65536));
  app.add_flag("--batches", batches, "If closed, start more calls only when all are answered");
  app.add_option("--rate", rate_per_client, "Calls a second on each rank, if open or compute")
      ->check(CLI::Range(0.01, 1e7));
  app.add_option("--period", burst_period_seconds, "Seconds from one burst to the next")
      ->check(CLI::Range(0.001, 3600.0));
  app.add_option("--blocks", blocks_per_second,
                 "Blocks that each rank also puts or gets a second, on another thread")
      ->check(CLI::Range(0.0, 1e5));
  add_size("--block-size", block_bytes, "The size of those blocks, and of a step's");
  app.add_flag("--pin", pin, "Confine each rank to one core");
  app.add_flag("--in-job", in_job, "Be one rank of a job that a launcher started");
  app.add_flag("--json", json, "Report as JSON");
}

harness::WorkloadOptions Plan::load() const {
  return {.prefix = "load/k00",  // Which makes keys of 16 bytes.
          .keys = keys != 0 ? keys : std::min<size_t>(1'000'000, (2UL << 30) / value_bytes),
          .skew = skew,
          .mix = {.get = get_share, .put = 1 - get_share},
          .min_value_bytes = value_bytes,
          .max_value_bytes = value_bytes};
}

harness::WorkloadOptions Plan::blocks(uint32_t ranks) const {
  harness::WorkloadOptions options =
      Plan{.keys = 2 * ranks, .value_bytes = block_bytes, .get_share = 0.5, .skew = 0}.load();
  options.prefix = "load/b00";
  return options;
}

int launch_clients(tools::JobOptions options) {
  std::ifstream arguments("/proc/self/cmdline");
  for (std::string word; std::getline(arguments, word, '\0');) options.command.push_back(word);
  options.command.at(0) = tools::own_program();
  options.command.emplace_back("--in-job");
  tools::Job job(std::move(options));
  while (job.running() > 0) {
    for (const tools::Exit& exit : job.reap(std::chrono::seconds(1))) {
      if (exit.signal != 0) fmt::print(stderr, "{}\n", to_text(exit));
      if (!exit.ok()) return 1;
    }
  }
  return 0;
}

void pin_to_core(uint32_t rank) {
  const std::vector<int> cores = allowed_cores();
  cpu_set_t set;
  CPU_ZERO(&set);
  CPU_SET(cores[rank % cores.size()], &set);
  tools::checked(sched_setaffinity(0, sizeof set, &set), "cannot pin this rank to a core");
}

}  // namespace holdfast::bench
