#include "command/cli/command.h"
#include "command/cli/shape_options.h"
#include "testing/commands/chaos_report.h"
#include "testing/harness/chaos/records.h"
#include "testing/harness/chaos/tidewater.h"
#include "testing/harness/load/resources.h"

namespace holdfast::cli::chaos_command {
namespace {

namespace fs = std::filesystem;

struct Options {
  harness::Plan plan;
  harness::Machine machine;
  bool loopback = false;
  bool quiet = false;
  fs::path out;
  fs::path files;  // Set in the ranks that `chaos` starts.
  ReportOptions report;
};

int work(const fs::path& files) {
  const uint64_t held = harness::private_bytes();
  Store store = Store::open().value();
  const uint64_t opening_bytes = std::max(harness::private_bytes(), held) - held;
  const char* restarts = secure_getenv("HOLDFAST_RESTARTS");
  const core::Incarnation life{
      static_cast<uint32_t>(restarts != nullptr ? std::stoul(restarts) : 0)};
  harness::Worker({files}, store, life).run(opening_bytes);
  return 0;
}

int chaos(const Options& options) {
  if (!options.files.empty()) return work(options.files);
  if (!options.out.empty()) harness::prepare_to_save(options.out, options.machine.first_node);
  harness::Machine machine = options.machine;
  machine.worker = {tools::own_program(), "chaos", "--worker"};
  machine.own_network = !options.loopback;
  machine.progress = [&](const std::string& line) {
    if (!options.quiet) fmt::print(stderr, "{}\n", line);
  };
  harness::Plan plan = options.plan;
  if (plan.is_acceptance) {
    add_tidewater_script(
        plan, machine.nodes == 0 && machine.own_network && !harness::Network::why_unavailable());
  }
  harness::Evidence evidence = harness::run_chaos(plan, machine);
  if (!options.out.empty()) save(evidence, options.out);
  if (evidence.timeline.nodes.size() == options.plan.shape.nodes) {
    return options.report.present(harness::Report(evidence.history, std::move(evidence.timeline)));
  }
  for (const std::string& trouble : evidence.timeline.troubles) fmt::print(stderr, "{}\n", trouble);
  machine.progress("done; bring every machine's --out together and run `holdfast check` on them");
  return evidence.timeline.troubles.empty() ? 0 : 1;
}

void declare_job(CLI::App& app, Options& options) {
  harness::Plan& plan = options.plan;
  add_shape_options(app, plan.shape);
  // Options are applied in the order of these lines, so the later ones override what this sets.
  app.add_flag_callback(
      "--tidewater", [&plan] { set_tidewater_load(plan); },
      "Run a full ensemble's load through every kind of fault; pass or fail");
  app.add_option("--copies", plan.copies, "Copies of each key")->envname("HOLDFAST_COPIES");
  app.add_option("--links", plan.links, "Link budget of a rank")->envname("HOLDFAST_LINKS");
  app.add_option("--storers", plan.storers, "Ranks of a node that store")
      ->envname("HOLDFAST_STORERS");
  app.add_option("--fault", plan.faults, "KIND:VICTIMS@SECONDS[+SECONDS]; may be repeated");
  app.add_flag("--beyond-promises", plan.beyond_promises,
               "Let keys stay unusable; answers must still be right");
  app.add_flag("--loopback", options.loopback, "Make no network namespaces, so drop no packets");
}

void declare_load(CLI::App& app, harness::Plan& plan) {
  app.option_defaults()->group("Load")->always_capture_default();
  app.add_option("--seconds", plan.seconds, "Length of the load");
  app.add_option("--seed", plan.seed, "Picks the victims and the calls");
  app.add_option("--ledger", plan.ledger_per_rank, "Ledger entries for each rank");
  app.add_option("--rate", plan.rate, "Ledger calls a second from each rank, 80% of them gets");
  app.add_option("--skew", plan.skew, "Zipf exponent of the ledger calls; 0 is uniform");
  app.add_option("--blocks", plan.block_bytes, "Bytes in blocks, such as 8GiB")
      ->transform(CLI::AsSizeValue(true));
  app.add_option("--fill-to", plan.fill_to_bytes,
                 "After the faults, store more until the blocks have so many bytes; then audit")
      ->transform(CLI::AsSizeValue(true))
      ->default_str("");
  app.add_option("--largest-block", plan.largest_block, "Blocks range from 64 KiB to this")
      ->transform(CLI::AsSizeValue(true));
  app.add_option("--storing-rate", plan.storing_rate, "Bytes of them a second that the job stores")
      ->transform(CLI::AsSizeValue(true));
  app.add_option("--audit-seconds", plan.audit_seconds, "Spread the audit's reads over this long");
  app.add_option("--block-rate", plan.block_rate, "Block gets and puts a second from each rank");
  app.add_option("--burst", plan.bursts,
                 "The second at which all ranks rewrite blocks; may be repeated")
      ->default_str("");
  app.add_option("--burst-blocks", plan.burst_blocks, "Blocks that each rank rewrites in a burst");
  app.add_option("--guests", plan.guests, "Ranks of each node that make their calls as guests");
  app.add_option("--probe-rate", plan.probe_rate, "Calls a second on every range, to time stalls");
  app.add_flag("--costs", plan.costs, "Also measure what a rank uses, idle and under load");
}

void declare_machines(CLI::App& app, Options& options) {
  app.option_defaults()->group("A job on several machines")->always_capture_default(false);
  CLI::Option* here =
      app.add_option("--nodes-here", options.machine.nodes, "Nodes on this machine");
  here->check(CLI::Range(1, 1000000))->needs("--out");
  app.add_option("--first-node", options.machine.first_node, "The first of them")->needs(here);
  app.add_option("--sample", options.plan.sample, "Record one key in this many; all are audited");
  app.add_option("--start-at", options.plan.start_at, "Unix time at which the load starts");
  app.add_option("--outside-fault", options.plan.outside_faults,
                 "A fault that you apply yourself, so that its victims do not count as healthy");
}

void declare(CLI::App& app, Options& options) {
  declare_job(app, options);
  app.add_option("--out", options.out, "Keep the records in this directory, for `holdfast check`");
  app.add_flag("--quiet", options.quiet, "Show no progress");
  options.report.declare(app);
  app.add_option("--worker", options.files)->group("");
  declare_load(app, options.plan);
  declare_machines(app, options);
  app.footer(
      "Kinds: kill, power, pause, partition, mute, deafen, cut, saturate, slow.\n"
      "Victims: node=3,5  domain=1  rank=0  random=2  percent=5  council=2  group=2  all.\n"
      "A fault with a length is undone after it; the dead restart empty. For example:\n"
      "  holdfast chaos --seconds 45 --fault power:domain=1@5 --fault pause:random=1@10+20");
}

const Command kChaos("chaos", "Run a load through faults, and check every promise", declare, chaos);

}  // namespace
}  // namespace holdfast::cli::chaos_command
