#include "testing/sim/measures/scale.h"

#include <malloc.h>

#include <nlohmann/json.hpp>

#include "protocol/coding/policy.h"
#include "protocol/kademlia/odds.h"
#include "testing/sim/checks/aftermath.h"
#include "testing/sim/checks/fragments.h"
#include "testing/sim/checks/invariants.h"
#include "testing/sim/load/block_load.h"
#include "testing/sim/load/load.h"
#include "testing/sim/load/stock.h"
#include "testing/sim/load/thin_crowd.h"
#include "testing/sim/measures/footprint.h"
#include "testing/sim/measures/hot_keys.h"
#include "testing/sim/measures/meter.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

constexpr Span kScalePollInterval = 250ms;
constexpr Span kLongestRepair = 3min;
constexpr Span kLongestRebuild = 30min;
constexpr int kMemorySamples = 30;

Job job_at_scale(const ScaleOptions& options) {
  if (options.block_megabytes == 0 && (options.block_calls > 0 || !options.bursts.empty())) {
    throw std::invalid_argument("--burst and --block-calls need --block-megabytes above 0");
  }
  Model model = servers_on(options.link);
  model.hiccup_chance = options.drop_share;
  model.hiccup = 400ms;
  Numbering numbering;
  if (const uint32_t width = options.ranks_per_node + options.thin_per_node;
      options.thin_per_node > 0) {
    if (uint64_t{options.nodes} * width > kMaxRanks)
      throw std::invalid_argument("a job has at most 1,048,576 ranks");
    numbering = {options.nodes * width, width, options.ranks_per_node};
  }
  return {
      .sites = uniform_sites(options.nodes, options.ranks_per_node, options.nodes_per_domain),
      .copies = options.copies,
      .settings = {.link_budget = options.links, .memory_budget = options.memory_mebibytes << 20},
      .model = model,
      .first_generation = Stock::kGeneration.next(),
      .plan = {.numbering = numbering},
      .codes_blocks = options.codes_blocks};
}

class ScaleRun {
 public:
  explicit ScaleRun(const ScaleOptions& options)
      : options_(options),
        dice_(options.seed),
        cluster_(job_at_scale(options), dice_.next()),
        size_(cluster_.layout().size()),
        stock_(cluster_, options.block_megabytes * 1'000'000 * size_,
               uint64_t{options.ledger_entries} * size_, dice_.next()),
        injector_(cluster_, history_, dice_.next()),
        clients_(cluster_, history_, Load::workload_for(cluster_.layout()), dice_.next()),
        aftermath_(cluster_, clients_, dice_.next()),
        load_(cluster_, clients_, dice_.next()),
        blocks_(
            cluster_, clients_, history_, stock_,
            [this](Rank rank, Instant /*since*/) { return load_.is_excused(rank); }, ~options.seed),
        footprint_(cluster_, options.memory_mebibytes << 20),
        survey_(cluster_),
        lists_(cluster_),
        thin_(cluster_, options.seed) {
    cluster_.watch(lists_);
  }

  Report run() {
    report_["job"] = {{"ranks", size_},
                      {"nodes", cluster_.layout().node_count()},
                      {"domains", cluster_.layout().domain_count()},
                      {"copies", cluster_.layout().copies()},
                      {"keys", stock_.keys()},
                      {"bytes", stock_.bytes()}};
    try {
      measure_calm();
      if (options_.hot_keys) report_["hot_keys"] = measure_hot_keys(cluster_, clients_);
      if (!options_.faults.empty() || !options_.bursts.empty() || options_.seconds > 0) {
        measure_faults();
      }
      verify();
      if (options_.thin_per_node > 0) measure_close();
    } catch (const Violation& violation) {
      report_["violation"] = violation.what();
    }
    report_["footprint"] = footprint_.report(stock_.bytes());
    report_["ok"] = !report_.contains("violation");
    return report_;
  }

 private:
  void measure_calm() {
    // Keepers list new fragments after a second, which is no part of idling.
    cluster_.agenda().run_for(options_.codes_blocks ? 1500ms : 500ms);
    const Meter idle(cluster_);
    cluster_.agenda().run_for(1s);
    report_["idle"] = idle.report();
    const Meter peak(cluster_);
    load_.set_rate(options_.peak_calls * size_);
    cluster_.agenda().run_for(500ms);
    report_["peak"] = report_of(load_.take_experience());
    report_["peak"].update(survey_.routes());
    report_["peak"].update(peak.report());
    load_.set_rate(0);
  }

  void measure_faults() {
    const Instant began = cluster_.now();
    const uint64_t requests = total(cluster_, &Stats::requests_sent);
    const uint64_t calls = total(cluster_, &Stats::reads) + total(cluster_, &Stats::writes);
    const uint64_t sent = cluster_.network().counts().bytes;
    Span length = span_of(options_.seconds);
    for (const harness::Fault& fault : options_.faults) {
      cluster_.agenda().after(fault.at, [this, fault] { strike(fault); });
      length = std::max<Span>(length, fault.at + fault.length + 1s);
    }
    for (const double second : options_.bursts) {
      cluster_.agenda().after(span_of(second), [this] {
        begin_peak();
        blocks_.burst(options_.burst_blocks);
      });
      length = std::max<Span>(length, span_of(second) + 1s);
    }
    for (int sample = 1; options_.seconds > 0 && sample <= kMemorySamples; ++sample) {
      cluster_.agenda().after(length * sample / kMemorySamples, [this] { sample_memory(); });
    }
    begin_peak();
    blocks_.set_rate(options_.block_calls * size_);
    while (cluster_.now() < began + length || cluster_.now() < peak_until_ || repairing_) step();
    if (options_.codes_blocks && !options_.faults.empty()) await_rebuilt_blocks();
    blocks_.set_rate(0);
    while (!blocks_.is_drained()) step();

    Report& report = report_["through_faults"] = report_of(load_.take_experience());
    report["requests_a_call"] =
        static_cast<double>(total(cluster_, &Stats::requests_sent) - requests) /
        static_cast<double>(total(cluster_, &Stats::reads) + total(cluster_, &Stats::writes) -
                            calls);
    report["seconds"] = seconds_of(cluster_.now() - began);
    report["bytes_between_nodes"] = cluster_.network().counts().bytes - sent;
    report["bytes_lost"] = bytes_lost_;
    report["repair_bytes"] = total(cluster_, &Stats::repair_bytes_sent);
    report["views"] = cluster_.view().epoch().value;
    report.update(survey_.routes());
    report_["blocks"] = report_of(blocks_, cluster_);
  }

  void step() {
    cluster_.agenda().run_for(kScalePollInterval);
    footprint_.sample();
    end_peak_if_due();
    if (repairing_) watch_repair();
  }

  // Until the job would keep the manual's odds even if each crew were as poor as its poorest block.
  void await_rebuilt_blocks() {
    const double of_copies = odds_of(cluster_.layout()).loss;
    const auto crews = static_cast<double>(cluster_.layout().distinct_crews().size());
    const double most = std::max(kMostChanceOfLoss - of_copies, kMostChanceOfBlockLoss) / crews;
    const auto is_rebuilt = [&](RangeId range) {
      return !code_in(cluster_.view(), range) || worst_chance_of_loss(cluster_, range) <= most;
    };
    for (RangeId range; range.value < size_; range = range.next()) {
      for (; !is_rebuilt(range); step()) {
        if (cluster_.now() > struck_at_ + kLongestRebuild) {
          throw Violation("full copies", "blocks are not rebuilt after 30 minutes");
        }
      }
    }
    double chance = of_copies;
    for (const RangeId crew : cluster_.layout().distinct_crews()) {
      double worst = 0;
      for (const Rank rank : cluster_.layout().crew_of(crew)) {
        worst = std::max(worst, worst_chance_of_loss(cluster_, {rank.value}));
      }
      chance += worst;
    }
    report_["faults"].back()["chance_of_loss_afterwards"] = chance;
    report_["faults"].back()["blocks_rebuilt_by_s"] = seconds_of(cluster_.now() - struck_at_);
  }

  void begin_peak() {
    load_.set_rate(options_.peak_calls * size_);
    peak_until_ = cluster_.now() + span_of(options_.peak_seconds);
  }

  // A stall is seen only as sharply as calls come, so the peak outlasts it.
  void end_peak_if_due() {
    if (probes_ > 0) peak_until_ = std::max(peak_until_, cluster_.now() + 2 * kScalePollInterval);
    if (cluster_.now() < peak_until_) return;
    load_.set_rate(options_.peak_calls * size_ * options_.calm_share);
    load_.retry_failing([this](RangeId range) { return aftermath_.probe_key(range); });
  }

  void strike(const harness::Fault& fault) {
    const std::vector<NodeId> nodes = harness::choose(
        fault.victims, cluster_.layout(), cluster_.view().council(), gone_, dice_.next());
    const Ranks victims = injector_.ranks_of(nodes);
    const bool deadly = fault.kind == FaultKind::kKill || fault.kind == FaultKind::kPowerLoss;
    if (deadly && fault.length == Duration{}) gone_.insert(gone_.end(), nodes.begin(), nodes.end());
    for (const Rank rank : victims) {
      load_.excuse(rank);
      const Stats stats = cluster_.process(rank).stats();
      if (deadly) bytes_lost_ += stats.data_bytes + stats.blocks.fragment_bytes;
    }
    begin_peak();
    const size_t index = report_["faults"].size();
    report_["faults"].push_back(
        {{"fault", harness::to_string(fault)}, {"nodes", nodes.size()}, {"usable_ms", 0}});
    cluster_.agenda().after(1s, [this, index, meter = Meter(cluster_)] {
      report_["faults"][index]["first_second"] = meter.report();
    });
    injector_.apply(fault.kind, victims, fault.length);
    struck_at_ = cluster_.now();
    await_suspension(victims, index, struck_at_);
    repairing_ = true;
    for (RangeId range; range.value < size_; range = range.next()) {
      const auto stopped = [&](Member holder) { return load_.is_excused(holder.rank); };
      if (std::ranges::any_of(cluster_.view().range(range).holders, stopped)) {
        probe(range, index, struck_at_);
      }
    }
  }

  void await_suspension(const Ranks& victims, size_t fault, Instant struck_at) {
    const Span waited = cluster_.now() - struck_at;
    if (std::ranges::none_of(victims, [&](Rank rank) { return cluster_.view().is_up(rank); })) {
      report_["faults"][fault]["suspended_ms"] = milliseconds_of(waited);
    } else if (waited < kPromisedRecovery) {
      cluster_.agenda().after(1ms, [=, this] { await_suspension(victims, fault, struck_at); });
    }
  }

  // Writes to the range from healthy ranks until one succeeds.
  void probe(RangeId range, size_t fault, Instant struck_at) {
    if (aftermath_.is_lost(range)) return;
    // A fault may have stopped every rank. The call then waits for one to wake, or fails.
    Process* process = &cluster_.process({dice_.below(size_)});
    for (uint32_t tries = 0; tries < size_ && !process->running(); ++tries) {
      process = &cluster_.process({dice_.below(size_)});
    }
    const Answer answer = [=, this](std::optional<Outcome> outcome) {
      --probes_;
      const Span waited = cluster_.now() - struck_at;
      if (waited > kPromisedRecovery) throw Violation("usable", "a range is unusable after 30 s");
      if (!outcome || outcome->status != Status::kOk) return probe(range, fault, struck_at);
      Report& usable = report_["faults"][fault]["usable_ms"];
      usable = std::max(usable.get<double>(), milliseconds_of(waited));
    };
    ++probes_;
    process->call({.op = Op::kAdd, .key = aftermath_.probe_key(range), .argument = 1}, answer);
  }

  void watch_repair() {
    if (cluster_.now() > struck_at_ + kLongestRepair) {
      throw Violation("full copies", "repair has not ended after 3 minutes");
    }
    const View& view = cluster_.view();
    const auto works = [&](Member holder) {
      const Process* process = cluster_.find(holder);
      return process != nullptr && process->running();
    };
    for (RangeId range; range.value < size_; range = range.next()) {
      const Members& holders = view.range(range).holders;
      const bool full =
          holders.size() >= view.layout().copies() && std::ranges::all_of(holders, works);
      if (!full && !aftermath_.is_lost(range)) return;
    }
    report_["faults"].back()["full_copies_s"] = seconds_of(cluster_.now() - struck_at_);
    repairing_ = false;
  }

  void sample_memory() {
    uint64_t records = 0;
    uint64_t stored = 0;
    for (const Process& process : cluster_.processes()) {
      records += process.live() ? process.stats().records : 0;
      stored += process.live() ? process.stats().memory_bytes : 0;
    }
    const struct mallinfo2 heap = mallinfo2();
    const size_t history_bytes = history_.records.capacity() * sizeof(harness::Record);
    report_["memory"].push_back({{"hours", seconds_of(cluster_.now()) / 3600},
                                 {"heap_bytes", heap.uordblks + heap.hblkhd - history_bytes},
                                 {"stored_bytes", stored},
                                 {"records", records}});
  }

  void verify() {
    load_.set_rate(0);
    clients_.stop();
    uint64_t lost = 0;
    uint64_t wrongly_suspended = 0;
    for (uint32_t index = 0; index < size_; ++index) {
      if (aftermath_.is_lost({index})) ++lost;
      if (survey_.suspensions()[index] > 0 && !load_.is_excused({index})) ++wrongly_suspended;
    }
    report_["end"] = {{"ranges_lost", lost},
                      {"healthy_ranks_suspended", wrongly_suspended},
                      {"calls_checked", history_.records.size()},
                      {"keys_audited", history_.keys().size()}};
    aftermath_.audit(std::vector(history_.keys()));
    check_history(history_);
    cluster_.agenda().run_for(1s);  // Followers learn of the last commits.
    if (stock_.incomplete_copies() > 0) throw Violation("durability", "a holder lacks old data");
    if (lost > 0) throw Violation("durability", "every holder of a range died");
    if (options_.codes_blocks) verify_fragments();
  }

  void measure_close() {
    cluster_.agenda().run_for(2 * kThinSilence);
    if (const std::string wrong = thin_.find_misjudged(); !wrong.empty())
      throw Violation("thin ranks", wrong);
    const Numbering numbering = cluster_.view().numbering();
    const uint32_t views = cluster_.view().epoch().value;
    const Instant began = cluster_.now();
    Report& report = report_["thin"] = {{"ranks", numbering.thin_ranks()},
                                        {"working", working_thin_ranks(cluster_.view())},
                                        {"entries", cluster_.view().thin_states().size()},
                                        {"view_bytes", encoded_size(cluster_.view().image())}};
    for (Rank rank; rank.value < size_; rank = rank.next()) {
      cluster_.process(rank).call({.op = Op::kClose, .timeout = 1h}, [](const auto&) {});
    }
    for (Rank rank{size_}; rank.value < numbering.size; rank = rank.next()) {
      cluster_.agenda().after(dice_.up_to(1s), [this, rank] { thin_.finish(rank, false); });
    }
    for (; !cluster_.ended(); cluster_.agenda().run_for(10ms)) {
      if (cluster_.now() > began + kLongestRepair) throw Violation("close", "it does not end");
    }
    report["close_s"] = seconds_of(cluster_.now() - began);
    report["views_of_close"] = cluster_.view().epoch().value - views;
    report["view_bytes_at_close"] = encoded_size(cluster_.view().image());
  }

  void verify_fragments() {
    for (RangeId range; range.value < size_; range = range.next()) {
      const auto is_short = [&](const auto& each) { return !is_readable(cluster_, each.second); };
      if (std::ranges::any_of(latest_heads(cluster_, range), is_short))
        throw Violation("durability", "a block is lost");
    }
    if (const std::string unsafe = find_unsafe_block(cluster_); !unsafe.empty()) {
      throw Violation("full copies", unsafe);
    }
    // A search for leaks takes a minute at full size, so there are at most two. The first may find
    // the fragments of a failed put, which are kept for a while in case it is repeated.
    cluster_.agenda().run_for(5s);
    if (find_leaked_fragment(cluster_).empty()) return;
    cluster_.agenda().run_for(65s);
    if (const std::string leak = find_leaked_fragment(cluster_); !leak.empty()) {
      throw Violation("no leaks", leak);
    }
  }

  ScaleOptions options_;
  Dice dice_;
  Cluster cluster_;
  uint32_t size_;
  Stock stock_;
  harness::History history_;
  Injector injector_;
  Clients clients_;
  Aftermath aftermath_;
  Load load_;
  BlockLoad blocks_;
  Footprint footprint_;
  Survey survey_;
  ListRules lists_;
  ThinCrowd thin_;
  Report report_;
  std::vector<NodeId> gone_;
  uint64_t bytes_lost_ = 0;
  Instant struck_at_{};
  Instant peak_until_{};
  bool repairing_ = false;
  uint64_t probes_ = 0;  // Unanswered.
};

}  // namespace

Report run_at_scale(const ScaleOptions& options) { return ScaleRun(options).run(); }

}  // namespace holdfast::sim
