#include "testing/sim/measures/overload.h"

#include <fmt/format.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "base/block_pool.h"
#include "testing/harness/checker/timeliness.h"
#include "testing/sim/checks/invariants.h"
#include "testing/sim/load/flood.h"
#include "testing/sim/load/load.h"
#include "testing/sim/load/stock.h"
#include "testing/sim/measures/meter.h"
#include "testing/sim/measures/timeline.h"

namespace holdfast::sim {
namespace {

constexpr uint64_t kMostKeysPerRank = 2000;
constexpr uint64_t kMostBytesPerRank = uint64_t{256} << 20;
constexpr uint64_t kDeepestLoop = 4096;
constexpr uint64_t kLeastCallsTimed = 20'000;
constexpr Span kProbePause = 10ms;
constexpr Span kLongestTiming = 3s;

double rounded(double figure) { return std::round(figure * 1000) / 1000; }
double ratio(auto part, auto whole) {
  return rounded(static_cast<double>(part) / std::max(static_cast<double>(whole), 1e-9));
}

// A job that has just been launched, and the flood that it is to be offered.
class FloodedJob {
 public:
  explicit FloodedJob(const OverloadOptions& options)
      : dice(options.seed),
        cluster(job_for(options), dice.next()),
        flood(cluster, senders(options), std::bind_front(&FloodedJob::call, this), dice.next()),
        get_share_(options.gets ? 1 : options.get_share),
        keys_(cluster.layout().size() *
              std::min(kMostKeysPerRank, kMostBytesPerRank / options.value_bytes)),
        zipf_(keys_, options.skew),
        random_(dice.next()),
        value_(options.value_bytes >= BlockPool::kLeastBlockBytes
                   ? Value::hollow("flood", options.value_bytes)
                   : Value::copy_of(std::string(options.value_bytes, 'x'))) {
    for (uint64_t index = 0; get_share_ > 0 && index < keys_; ++index) {
      Stock::store(cluster, key(index), index + 1, value());
    }
  }

  Dice dice;
  Cluster cluster;
  Flood flood;
  // Calls, and those of them that were served: of puts, and of gets.
  std::array<std::pair<uint64_t, uint64_t>, 2> by_kind{};

 private:
  static std::string key(uint64_t index) { return fmt::format("flood/{}", index); }

  static Ranks senders(const OverloadOptions& options) {
    const uint32_t size = options.nodes * options.ranks_per_node;
    return first_ranks(options.senders == 0 ? size : std::min(options.senders, size));
  }

  // Transfers know a large value by where its bytes are, and would move a shared one only once.
  [[nodiscard]] Value value() const {
    return value_.large() ? Value::hollow("flood", value_.size()) : value_;
  }

  void call(Process& process, Answer answer) {
    const bool gets = get_share_ > 0 && (get_share_ == 1 || random_.fraction() < get_share_);
    auto& counts = by_kind[gets ? 1 : 0];
    process.call({gets ? Op::kGet : Op::kPut, key(zipf_.draw(random_)), gets ? Value() : value()},
                 [&counts, answer = std::move(answer)](std::optional<Outcome> outcome) {
                   ++counts.first;
                   counts.second += outcome && outcome->status == Status::kOk ? 1 : 0;
                   answer(std::move(outcome));
                 });
  }

  double get_share_;
  uint64_t keys_;
  harness::Zipf zipf_;
  harness::Random random_;
  Value value_;
};

}  // namespace

Job job_for(const OverloadOptions& options) {
  const uint32_t nodes_per_domain = (options.nodes + options.domains - 1) / options.domains;
  Model model = servers_on(options.link, options.processor_slowdown);
  model.latency = span_of(options.round_trip_ms / 2000);
  return {.sites = uniform_sites(options.nodes, options.ranks_per_node, nodes_per_domain),
          .copies = options.copies,
          .settings = {.memory_budget = uint64_t{8} << 30},
          .model = model,
          .first_generation = Stock::kGeneration.next(),
          .codes_blocks = options.codes_blocks};
}

// The loop is made deeper for as long as that helps.
double measure_capacity(const OverloadOptions& options) {
  FloodedJob job(options);
  const Tally& tally = job.flood.tally();
  const auto goodput_over = [&](uint64_t calls) {
    const Tally before = tally;
    const Instant began = job.cluster.now();
    job.cluster.agenda().run_until([&] { return tally.ended() >= before.ended() + calls; },
                                   kLongestTiming);
    return ratio(tally.done - before.done, seconds_of(job.cluster.now() - began));
  };
  double best = 0;
  for (uint64_t depth = 1; depth <= kDeepestLoop; depth *= 4) {
    job.flood.keep_out(depth - depth / 4);
    const uint64_t calls = std::max(kLeastCallsTimed, 4 * (tally.offered - tally.ended()));
    goodput_over(calls / 2);
    const double goodput = goodput_over(calls);
    if (goodput < 1.05 * best) return std::max(goodput, best);
    best = goodput;
  }
  return best;
}

namespace {

class OverloadRun {
 public:
  explicit OverloadRun(const OverloadOptions& options)
      : options_(options),
        capacity_(options.load > 0 ? measure_capacity(options) : 0),
        job_(options),
        cluster_(job_.cluster),
        injector_(cluster_, history_, job_.dice.next()),
        clients_(cluster_, history_, Load::workload_for(cluster_.layout()), job_.dice.next()),
        light_(cluster_, clients_, job_.dice.next()),
        survey_(cluster_),
        timeline_(cluster_, light_) {
    if (options.trace) trace_.emplace(cluster_, *options.trace, std::cout);
  }

  Report run() {
    report_["job"] = {{"ranks", cluster_.layout().size()},
                      {"nodes", cluster_.layout().node_count()},
                      {"copies", cluster_.layout().copies()}};
    try {
      light_.set_rate(options_.light_calls * cluster_.layout().size());
      cluster_.agenda().run_for(span_of(options_.warm_up));
      light_.take_experience();
      cluster_.network().counts() = {};
      offer();
      const std::optional<Span> calm = light_.await_calm(over_at_, span_of(options_.patience));
      if (calm) report_["calm_after_s"] = rounded(seconds_of(*calm));
      report_costs();
      check_history(history_);
      if (!calm) throw Violation("calm", fmt::format("not after {} s", options_.patience));
    } catch (const Violation& violation) {
      report_["violation"] = violation.what();
    }
    report_["ok"] = !report_.contains("violation");
    return report_;
  }

 private:
  [[nodiscard]] Ranks slowed_ranks() const {
    const uint32_t size = cluster_.layout().size();
    if (options_.slow_links == 0) return first_ranks(size);
    Ranks ranks;
    const uint32_t per_link = options_.ranks_per_node * cluster_.network().model().nodes_per_link;
    for (uint64_t left = options_.slow_links; left > 0; --left) {
      const auto one = static_cast<uint32_t>((left * size - 1) / options_.slow_links);
      const uint32_t first = one - one % per_link;
      for (uint32_t rank = first; rank < std::min(first + per_link, size); ++rank) {
        ranks.push_back({rank});
      }
    }
    return ranks;
  }

  // Returns how long the faults last.
  Span schedule_faults() {
    Span length{};
    for (const harness::Fault& fault : options_.faults) {
      cluster_.agenda().after(fault.at, [this, fault] {
        const Ranks victims = injector_.ranks_of(harness::choose(
            fault.victims, cluster_.layout(), cluster_.view().council(), {}, job_.dice.next()));
        for (const Rank rank : victims) {
          light_.excuse(rank);
          timeline_.excuse(rank, fault.length);
        }
        injector_.apply(fault.kind, victims, fault.length);
      });
      length = std::max<Span>(length, fault.at + fault.length);
    }
    if (options_.link_slowdown == 1) return length;
    cluster_.agenda().after(span_of(options_.slow_from), [this] {
      injector_.slow_links(slowed_ranks(), options_.link_slowdown, span_of(options_.slow_seconds));
      if (options_.slow_loss == 0) return;
      injector_.lose_packets(slowed_ranks(), options_.slow_loss, span_of(options_.slow_seconds));
    });
    return std::max(length, span_of(options_.slow_from + options_.slow_seconds));
  }

  // Runs until the last call has its answer. If the load is within capacity, the overload is over
  // as soon as the faults are.
  void offer() {
    const Instant began = cluster_.now();
    over_at_ = began + schedule_faults();
    const double rate = options_.load > 0 ? options_.load * capacity_ : options_.rate;
    Report& report = report_["flood"];
    if (options_.probes > 0) probes_.pour(options_.probes * cluster_.layout().size());
    rate > 0 ? pour(rate, report) : job_.flood.burst(options_.burst);
    job_.flood.stop();
    probes_.stop();
    cluster_.agenda().run_until([this] { return job_.flood.is_drained() && probes_.is_drained(); },
                                1h);
    if (options_.load == 0 || options_.load >= 1) over_at_ = std::max(over_at_, cluster_.now());

    const Tally& tally = job_.flood.tally();
    const double seconds = seconds_of(cluster_.now() - began);
    if (rate == 0) report["goodput"] = ratio(tally.done, seconds);
    report.update({{"seconds", rounded(seconds)},
                   {"offered", tally.offered},
                   {"skipped", tally.skipped},
                   {"done", tally.done},
                   {"unavailable", tally.unavailable},
                   {"unknown", tally.unknown},
                   {"full", tally.full},
                   {"unknown_share", ratio(tally.unknown, tally.offered)}});
    if (const auto [puts, gets] = job_.by_kind; puts.first > 0 && gets.first > 0) {
      report["puts_served_share"] = ratio(puts.second, puts.first);
      report["gets_served_share"] = ratio(gets.second, gets.first);
    }
    if (options_.probes == 0) return;
    report_["probes"] = {{"calls", probes_.tally().offered},
                         {"over_2_s", slow_probes_},
                         {"longest_s", rounded(seconds_of(longest_probe_))}};
  }

  // It shares its queue with the flood, so only being repeated sets it apart.
  void probe(Process& process, const std::string& key, Instant began, const Answer& answer) {
    process.call({Op::kPut, key}, [=, this, &process](std::optional<Outcome> outcome) {
      if (outcome && harness::is_error(outcome->status)) {
        return cluster_.agenda().after(kProbePause,
                                       [=, this, &process] { probe(process, key, began, answer); });
      }
      longest_probe_ = std::max(longest_probe_, cluster_.now() - began);
      slow_probes_ += cluster_.now() - began > kPromisedBound ? 1 : 0;
      answer(std::move(outcome));
    });
  }

  // Goodput is that of the second half, by when the queues have filled.
  void pour(double rate, Report& report) {
    constexpr int kParts = 10;
    const double part = options_.seconds / kParts;
    std::vector<int64_t> goodputs;
    double late = 0;
    job_.flood.pour(rate);
    for (int index = 0; index < kParts; ++index) {
      const uint64_t before = job_.flood.tally().done;
      cluster_.agenda().run_for(span_of(part));
      const double goodput = ratio(job_.flood.tally().done - before, part);
      goodputs.push_back(std::llround(goodput));
      if (index >= kParts / 2) late += 2 * goodput / kParts;
    }
    if (capacity_ > 0) report["capacity"] = capacity_;
    report["offered_a_second"] = rounded(rate);
    report["goodput"] = rounded(late);
    if (capacity_ > 0) report["goodput_share"] = ratio(late, capacity_);
    report["goodput_by_tenths"] = goodputs;
  }

  void report_costs() {
    report_["light_calls"] = report_of(light_.take_experience());
    uint64_t suspensions = 0;
    for (Rank rank; rank.value < cluster_.layout().size(); rank = rank.next()) {
      if (!light_.is_excused(rank)) suspensions += survey_.suspensions()[rank.value];
    }
    report_["suspensions_of_healthy_ranks"] = suspensions;
    report_["views"] = cluster_.view().epoch().value;
    std::map<std::string, uint64_t> rare_paths;
    for (const Process& process : cluster_.processes()) {
      for (const auto& [name, times] : process.stats().events) rare_paths[name] += times;
    }
    report_["rare_paths"] = rare_paths;
    report_["by_second_from_launch"] = timeline_.report();

    const NetworkCounts& counts = cluster_.network().counts();
    const Tally& tally = job_.flood.tally();
    const uint64_t transfers = options_.gets ? 1 : cluster_.layout().copies();
    Report& network = report_["network"] = {
        {"bytes", counts.bytes},
        {"bytes_over_offered", ratio(counts.bytes, tally.offered * options_.value_bytes)}};
    if (tally.done > 0) {
      network["bytes_over_needed"] =
          ratio(counts.bytes, tally.done * transfers * options_.value_bytes);
    }
    network.update({{"packets", counts.packets},
                    {"packets_dropped", counts.packets_dropped},
                    {"timeouts", counts.timeouts},
                    {"stalled_connections", counts.stalled_connections},
                    {"dials", counts.dials}});
  }

  OverloadOptions options_;
  double capacity_;
  FloodedJob job_;
  Cluster& cluster_;
  harness::History history_;
  Injector injector_;
  Clients clients_;
  Load light_;
  Survey survey_;
  Timeline timeline_;
  std::optional<Trace> trace_;
  Report report_;
  Flood probes_{cluster_, first_ranks(cluster_.layout().size()),
                [this](Process& process, const Answer& answer) {
                  probe(process, fmt::format("probe/{}", probes_.tally().offered), cluster_.now(),
                        answer);
                },
                ~options_.seed};
  Span longest_probe_{};
  uint64_t slow_probes_ = 0;
  Instant over_at_{};
};

}  // namespace

Report run_overload(const OverloadOptions& options) { return OverloadRun(options).run(); }

}  // namespace holdfast::sim
