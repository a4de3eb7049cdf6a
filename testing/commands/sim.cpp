#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <iostream>
#include <nlohmann/json.hpp>
#include <regex>
#include <thread>

#include "command/cli/command.h"
#include "testing/commands/sim_ensemble.h"
#include "testing/sim/measures/noise.h"
#include "testing/sim/measures/overload.h"
#include "testing/sim/measures/repair_run.h"
#include "testing/sim/measures/scale.h"
#include "testing/sim/search.h"

namespace holdfast::cli::sim_command {
namespace {

struct Options {
  std::string seeds = "1..1000";
  std::optional<uint64_t> seed;
  sim::SearchOptions search{.jobs = std::max(1U, std::thread::hardware_concurrency())};
  bool trace = false;
  sim::TraceFilter filter;
  bool at_scale = false;
  sim::ScaleOptions scale;
  sim::OverloadOptions overload;
  sim::RepairOptions repair;
  sim::NoiseOptions noise;
  SimEnsemble ensemble;
  std::vector<std::string> faults;
  bool json = false;
  const CLI::App* overload_command = nullptr;
  const CLI::App* repair_command = nullptr;
  const CLI::App* noise_command = nullptr;
};

void name_the_crashing_seed(int signal) {
  std::array<char, 64> line{};
  const auto text = fmt::format_to_n(line.data(), line.size(), "seed {}: crash: signal {}\n",
                                     sim::seed_in_progress(), signal);
  std::ignore = write(STDERR_FILENO, line.data(), text.size);
  _exit(1);
}

void print_table(const sim::SearchResult& result, bool overload_alone) {
  const sim::TrialResult& total = result.total;
  fmt::print("{:<44}{:>10}{:>14}\n", "Rare path", "Seeds", "Times");
  for (const auto& [name, count] : total.rare_paths) {
    fmt::print("{:<44}{:>10}{:>14}\n", name, result.seeds_reaching.at(name), count);
  }
  fmt::print("\n{} seeds: {:.1f} simulated hours, {} faults, {} calls ({} of them errors)\n",
             result.seeds, total.seconds / 3600, total.faults, total.calls, total.errors);
  if (result.failures.empty()) return fmt::print("No violation.\n");
  fmt::print("{} seeds failed. Replay one with: holdfast sim --seed {}{} --trace\n",
             result.failures.size(), result.failures.begin()->first,
             overload_alone ? " --overload-alone" : "");
}

void print_json(const sim::SearchResult& result) {
  const nlohmann::json report = {
      {"seeds", result.seeds},         {"simulated_seconds", result.total.seconds},
      {"faults", result.total.faults}, {"calls", result.total.calls},
      {"errors", result.total.errors}, {"rare_paths", result.total.rare_paths},
      {"failures", result.failures},   {"seeds_reaching", result.seeds_reaching}};
  fmt::print("{}\n", report.dump(2));
}

int search(Options options) {
  std::smatch bounds;
  if (options.seed) options.seeds = fmt::format("{0}..{0}", *options.seed);
  if (!std::regex_match(options.seeds, bounds, std::regex(R"((\d{1,18})\.\.(\d{1,18}))")) ||
      std::stoull(bounds[1]) > std::stoull(bounds[2])) {
    throw std::invalid_argument("--seeds takes FIRST..LAST, such as 1..1000");
  }
  options.search.first = std::stoull(bounds[1]);
  options.search.last = std::stoull(bounds[2]);
  if (!options.json) {
    options.search.on_failure = [](uint64_t seed, const std::string& violation) {
      std::cout << "seed " << seed << ": " << violation << '\n' << std::flush;
    };
  }
  for (const int signal : {SIGSEGV, SIGABRT, SIGFPE}) {
    std::ignore = std::signal(signal, name_the_crashing_seed);
  }
  const sim::SearchResult result = sim::search(options.search);
  options.json ? print_json(result) : print_table(result, options.search.overload_alone);
  return result.failures.empty() ? 0 : 1;
}

int replay(const Options& options) {
  const sim::TrialResult result =
      sim::run_trial(*options.seed, options.search.overload_alone, &std::cout, options.filter);
  std::cout << (result.violation.empty() ? "No violation." : result.violation) << '\n';
  return result.violation.empty() ? 0 : 1;
}

void print_tree(const sim::Report& report, size_t indent) {
  for (const auto& [key, value] : report.items()) {
    std::string name = key;
    std::ranges::replace(name, '_', ' ');
    const bool nested =
        value.is_structured() && (value.empty() || !value.front().is_number() || value.is_object());
    const std::string text = nested ? "" : value.dump();
    fmt::print("{:{}}{:<{}}{}\n", "", indent, name, nested ? 0 : 40 - indent, text);
    if (nested) print_tree(value, indent + 2);
  }
}

int print_report(const Options& options, const sim::Report& report) {
  options.json ? fmt::print("{}\n", report.dump(2)) : print_tree(report, 0);
  return report["ok"] == true ? 0 : 1;
}

template <class Run>
int measure(const Options& options, Run run, sim::Report (*run_job)(const Run&)) {
  run.seed = options.seed.value_or(1);
  for (const std::string& fault : options.faults) run.faults.push_back(harness::parse_fault(fault));
  return print_report(options, run_job(run));
}

CLI::Option* add_number(CLI::App& app, const char* name, auto& value, const char* help,
                        double least, double most) {
  return app.add_option(name, value, help)
      ->capture_default_str()
      ->check(CLI::Range(least, most).description(""));
}

CLI::Option* declare_trace(CLI::App& app, Options& options) {
  auto* trace = app.add_flag("--trace", options.trace, "Print the run's events");
  sim::TraceFilter& filter = options.filter;
  for (CLI::Option* option :
       {app.add_option("--rank", filter.rank, "Trace only this rank"),
        app.add_option("--range", filter.range, "Trace only this range"),
        app.add_option("--key", filter.key, "Trace only this key's range"),
        app.add_option("--from", filter.from_seconds, "Trace messages from this second on"),
        app.add_option("--to", filter.to_seconds, "Trace messages up to this second"),
        app.add_flag("--heartbeats", filter.heartbeats, "Trace heartbeats too")}) {
    option->needs(trace);
  }
  return trace;
}

void declare_link(sim::LinkOptions& link, const auto& add) {
  add("--gigabits", link.gigabits, "A node's bandwidth, each way", 0.01, 1e4);
  add("--packets", link.packets, "A node's packets a second, each way; 0 sets no limit", 0, 1e9);
  add("--queue-ms", link.queue_ms, "A node's queue, as the time to empty it", 0.1, 1e5);
  add("--nodes-per-link", link.nodes, "So many nodes share one link", 1, 100'000);
  add("--packet-bytes", link.packet_bytes, "The most that a packet carries", 500, 65'000);
}

CLI::App* declare_overload(CLI::App& parent, Options& options) {
  CLI::App& app = *parent.add_subcommand("overload", "Offer one job more than it can carry");
  const auto add = [&](auto&&... arguments) { return add_number(app, arguments...); };
  sim::OverloadOptions& run = options.overload;
  add("--nodes", run.nodes, "Nodes", 2, 100'000);
  add("--ranks-per-node", run.ranks_per_node, "Ranks on each", 1, 256);
  add("--domains", run.domains, "Chassis", 1, 100'000);
  add("--copies", run.copies, "Copies of each key; 0 chooses", 0, core::kMaxCopies);
  declare_link(run.link, add);
  add("--processor-slowdown", run.processor_slowdown, "Multiplies processor time", 0.1, 1e4);
  add("--value-bytes", run.value_bytes, "Size of each value", 1, core::kMaxValueBytes);
  app.add_flag("--gets", run.gets, "Flood with gets instead of puts");
  app.add_flag("--coding", run.codes_blocks, "Erasure-code the blocks");
  add("--get-share", run.get_share, "Gets among a flood of puts", 0, 1);
  add("--skew", run.skew, "Zipf's exponent over the keys; 0 is uniform", 0, 10);
  add("--senders", run.senders, "How many ranks flood; 0 means all", 0, 1e8);
  add("--round-trip-ms", run.round_trip_ms, "Between nodes, on idle links", 0.001, 1000);
  add("--light-calls", run.light_calls, "Small calls beside it, a rank and second", 1, 1e5);
  add("--probes", run.probes, "Puts that are repeated until served, likewise", 0, 1e3);
  add("--warm-up", run.warm_up, "Seconds from the launch to the flood", 0, 3000);
  auto* burst = add("--burst", run.burst, "Calls that each sender starts at once", 1, 1e7);
  auto* load = add("--load", run.load, "Open loop at this multiple of capacity", 0, 1000);
  add("--rate", run.rate, "Open loop at so many calls a second in all", 0, 1e8)
      ->excludes(burst, load->excludes(burst));
  add("--seconds", run.seconds, "Length of the open loop", 0.01, 3000);
  app.add_option("--fault", options.faults, "As for holdfast chaos, such as power:node=3@2");
  add("--link-slowdown", run.link_slowdown, "All links are so many times slower", 1, 1000);
  add("--slow-from", run.slow_from, "from this second on,", 0, 3000);
  add("--slow-seconds", run.slow_seconds, "for so long", 0.001, 3000);
  add("--slow-links", run.slow_links, "Only so many links are; 0 means all", 0, 100'000);
  add("--slow-loss", run.slow_loss, "Slow links also lose this share of packets", 0, 1);
  add("--patience", run.patience, "Seconds to wait for calm", 0, 3000);
  app.add_option("--seed", options.seed, "Decides every random choice");
  app.add_flag("--json", options.json, "Report as JSON");
  declare_trace(app, options);
  return &app;
}

CLI::App* declare_repair(CLI::App& parent, Options& options) {
  CLI::App& app = *parent.add_subcommand("repair", "Time a repair or a leave, beside a flood");
  const auto add = [&](auto&&... arguments) { return add_number(app, arguments...); };
  sim::RepairOptions& run = options.repair;
  add("--nodes", run.job.nodes, "Nodes", 8, 100'000);
  add("--ranks-per-node", run.job.ranks_per_node, "Ranks on each", 1, 256);
  add("--domains", run.job.domains, "Chassis", 1, 100'000);
  add("--copies", run.job.copies, "Copies of each key; 0 chooses", 0, core::kMaxCopies);
  declare_link(run.job.link, add);
  add("--range-megabytes", run.range_megabytes, "Data in each range", 0.1, 1e4);
  add("--block-bytes", run.block_bytes, "Size of its values; 0: the calls'", 0, 1e8);
  add("--value-bytes", run.job.value_bytes, "Size of each call's value", 1, 100'000);
  app.add_flag("--gets", run.job.gets, "Flood with gets instead of puts");
  add("--load", run.job.load, "Open loop at this multiple of capacity", 0, 1000);
  add("--victims", run.victims, "So many holders of one range are killed", 1, 2);
  app.add_flag("--leave", run.leave, "They leave instead");
  add("--patience", run.patience, "Seconds to wait for full copies", 0, 3000);
  app.add_option("--seed", run.job.seed, "Decides every random choice");
  app.add_flag("--json", options.json, "Report as JSON");
  return &app;
}

CLI::App* declare_noise(CLI::App& parent, Options& options) {
  CLI::App& app = *parent.add_subcommand("noise", "Time calls on weak, noisy machines");
  const auto add = [&](auto&&... arguments) { return add_number(app, arguments...); };
  sim::NoiseOptions& run = options.noise;
  add("--nodes", run.nodes, "Nodes, of one core each", 5, 100'000);
  add("--ranks-per-node", run.ranks_per_node, "Ranks on each", 1, 256);
  add("--nodes-per-domain", run.nodes_per_domain, "Nodes in a chassis", 1, 100'000);
  add("--copies", run.copies, "Whole copies of each key; 0 chooses, and codes the blocks", 0,
      core::kMaxCopies);
  declare_link(run.link, add);
  add("--ledger-entries", run.ledger_entries, "Small keys for each rank", 0, 1e6);
  add("--keys", run.keys_per_rank, "Keys that the calls use, for each rank", 1, 1e6);
  add("--check-one-in", run.checked_share, "Check the history of one key in so many", 1, 1e6);
  add("--calls", run.calls, "A rank's calls a second", 0.01, 1e5);
  add("--block-megabytes", run.block_megabytes, "Blocks for each rank, in one copy", 0, 1000);
  add("--block-calls", run.block_calls, "A rank's gets and puts of blocks a second", 0, 1e3);
  add("--burst-blocks", run.burst_blocks, "Blocks that each rank overwrites at the start", 0, 1e6);
  add("--seconds", run.seconds, "Length of the noise", 1, 3000);
  add("--round-trip-ms", run.round_trip_ms, "Between nodes, on idle links", 0.001, 1000);
  add("--processor-slowdown", run.processor_slowdown, "Multiplies processor time", 0.1, 1e4);
  add("--freeze-gap", run.freeze_gap, "A node freezes once in so many seconds", 0, 1e6);
  add("--shortest-freeze-ms", run.shortest_freeze_ms, "For at least so long", 1, 1e6);
  add("--longest-freeze-ms", run.longest_freeze_ms, "And at most", 1, 1e6);
  add("--slow-nodes", run.slow_nodes, "So many nodes", 0, 100'000);
  add("--slowdown", run.slowdown, "are so many times slower", 1, 1000);
  app.add_flag("--stolen", run.is_stolen, "Their kernels count the difference as stolen time");
  app.add_option("--fault", options.faults, "As for holdfast chaos, such as power:node=3@2");
  app.add_option("--seed", options.seed, "Decides every random choice");
  app.add_flag("--json", options.json, "Report as JSON");
  return &app;
}

void declare_scale(CLI::App& app, Options& options) {
  auto* flag = app.add_flag("--scale", options.at_scale,
                            "Measure one large job, with modelled bandwidth and processor time");
  const auto add = [&](auto&&... arguments) {
    add_number(app, arguments...)->needs(flag)->group("With --scale");
  };
  sim::ScaleOptions& scale = options.scale;
  add("--nodes", scale.nodes, "Nodes", 2, 100'000);
  add("--ranks-per-node", scale.ranks_per_node, "Ranks on each", 1, 256);
  add("--thin-per-node", scale.thin_per_node, "Thin ranks beside those", 0, 1024);
  add("--nodes-per-domain", scale.nodes_per_domain, "Nodes in a chassis", 1, 100'000);
  add("--copies", scale.copies, "Whole copies of each key; 0 chooses, and codes the blocks", 0,
      core::kMaxCopies);
  add("--links", scale.links, "Link budget of a rank", 1, 1e6);
  declare_link(scale.link, add);
  add("--drop-share", scale.drop_share, "Share of messages that TCP must resend", 0, 1);
  add("--block-megabytes", scale.block_megabytes, "Blocks for each rank, in one copy", 0, 1000);
  add("--ledger-entries", scale.ledger_entries, "Small keys for each rank", 0, 1e6);
  add("--peak-calls", scale.peak_calls, "A rank's calls a second", 0.01, 1e5);
  add("--peak-seconds", scale.peak_seconds, "How long the peak lasts after a fault", 0, 1e6);
  add("--calm-share", scale.calm_share, "The load at other times, as a share of the peak", 0, 1);
  add("--memory-mebibytes", scale.memory_mebibytes, "Memory budget of a rank", 1, 1e7);
  add("--block-calls", scale.block_calls, "A rank's gets and puts of blocks a second", 0, 1e3);
  add("--burst", scale.bursts, "The second at which all ranks overwrite blocks; may be repeated", 0,
      1e7);
  add("--burst-blocks", scale.burst_blocks, "Blocks that each rank overwrites then", 1, 1e6);
  add("--seconds", scale.seconds, "Run at least this long, and sample memory", 0, 1e7);
  app.add_option("--fault", options.faults, "As for holdfast chaos, such as power:domain=1@0.1")
      ->needs(flag)
      ->group("With --scale");
  app.add_flag("--hot-keys", scale.hot_keys, "Send all ranks to one key at once")
      ->needs(flag)
      ->group("With --scale");
}

void declare(CLI::App& app, Options& options) {
  auto* seed = app.add_option("--seed", options.seed, "Run this one seed");
  app.add_option("--seeds", options.seeds, "Search FIRST..LAST")
      ->capture_default_str()
      ->excludes(seed);
  app.add_option("--jobs", options.search.jobs, "Seeds to run at once")->check(CLI::Range(1, 1024));
  app.add_option("--most-failures", options.search.most_failures, "Stop after this many")
      ->capture_default_str()
      ->check(CLI::Range(1, 1'000'000));
  app.add_flag("--overload-alone", options.search.overload_alone,
               "Draw overload as the only fault, and demand that it does no harm");
  app.add_flag("--json", options.json, "Report as JSON");

  declare_trace(app, options)->needs(seed);
  declare_scale(app, options);
  options.ensemble.declare(app);
  options.overload_command = declare_overload(app, options);
  options.repair_command = declare_repair(app, options);
  options.noise_command = declare_noise(app, options);
}

int simulate(const Options& options) {
  if (options.ensemble.is_chosen()) return options.ensemble.run();
  sim::OverloadOptions overload = options.overload;
  if (options.trace) overload.trace = options.filter;
  if (options.overload_command->parsed()) return measure(options, overload, sim::run_overload);
  if (options.noise_command->parsed()) return measure(options, options.noise, sim::run_noise);
  if (options.repair_command->parsed()) {
    return print_report(options, sim::run_repair(options.repair));
  }
  sim::ScaleOptions scale = options.scale;
  scale.codes_blocks = scale.copies == 0;
  if (options.at_scale) return measure(options, scale, sim::run_at_scale);
  return options.trace ? replay(options) : search(options);
}

const Command kSim("sim", "Run the protocol in a simulated job, under faults", declare, simulate);

}  // namespace
}  // namespace holdfast::cli::sim_command
