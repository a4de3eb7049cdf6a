#include "testing/sim/measures/noise.h"

#include <map>
#include <nlohmann/json.hpp>

#include "protocol/storage/table.h"
#include "testing/harness/checker/timeliness.h"
#include "testing/sim/checks/aftermath.h"
#include "testing/sim/checks/invariants.h"
#include "testing/sim/load/block_load.h"
#include "testing/sim/load/stock.h"
#include "testing/sim/measures/meter.h"

namespace holdfast::sim {
namespace {

constexpr Span kNoiseWarmUp = 3s;
constexpr Span kNoticedDelay = 100ms;
// A rank that wakes takes its own pause for a queue, and holds its next calls back.
constexpr Span kWakingTime = 500ms;

Job noisy_job(const NoiseOptions& options) {
  if (options.block_megabytes == 0 && (options.block_calls > 0 || options.burst_blocks > 0)) {
    throw std::invalid_argument("--burst-blocks and --block-calls need --block-megabytes above 0");
  }
  if (options.slow_nodes > options.nodes) {
    throw std::invalid_argument("--slow-nodes must not be above --nodes");
  }
  if (options.shortest_freeze_ms > options.longest_freeze_ms) {
    throw std::invalid_argument("--shortest-freeze-ms must not be above --longest-freeze-ms");
  }
  Model model = servers_on(options.link, options.processor_slowdown);
  model.latency = span_of(options.round_trip_ms / 2000);
  model.jitter = model.latency / 4;
  model.one_core_a_node = true;
  // On virtual machines it is packets and wakings that cost more, and not bytes.
  model.nanoseconds_per_byte /= options.processor_slowdown;
  return {.sites = uniform_sites(options.nodes, options.ranks_per_node, options.nodes_per_domain),
          .copies = options.copies,
          .settings = {.memory_budget = uint64_t{8} << 30},
          .model = model,
          .first_generation = Stock::kGeneration.next(),
          .codes_blocks = options.copies == 0};
}

// How long some calls took. One that failed counts until its error.
class CallTimes {
 public:
  void add(Span took, bool failed) {
    ++calls_;
    errors_ += failed ? 1 : 0;
    noticed_ += took > kNoticedDelay ? 1 : 0;
    longest_ = std::max(longest_, took);
    latencies_.add(took);
  }

  [[nodiscard]] Report report() const {
    const auto at = [&](double share) { return milliseconds_of(latencies_.quantile(share)); };
    return {{"calls", calls_},
            {"errors", errors_},
            {"over_100_ms", noticed_},
            {"p50_ms", at(0.5)},
            {"p99_ms", at(0.99)},
            {"p999_ms", at(0.999)},
            {"longest_ms", milliseconds_of(longest_)}};
  }

 private:
  uint64_t calls_ = 0;
  uint64_t errors_ = 0;
  uint64_t noticed_ = 0;
  Span longest_{};
  harness::Histogram latencies_;
};

class NoiseRun {
 public:
  explicit NoiseRun(const NoiseOptions& options)
      : options_(options),
        dice_(options.seed),
        noise_dice_(~options.seed),
        cluster_(noisy_job(options), dice_.next()),
        size_(cluster_.layout().size()),
        stock_(cluster_, options.block_megabytes * 1'000'000 * size_,
               uint64_t{options.ledger_entries} * size_, dice_.next()),
        injector_(cluster_, history_, dice_.next()),
        keys_{.keys = uint64_t{size_} * options.keys_per_rank, .skew = 0},
        clients_(cluster_, history_, keys_, dice_.next()),
        reader_dice_(dice_.next()),
        workload_(keys_, dice_.next(), 0),
        flood_(cluster_, first_ranks(size_), std::bind_front(&NoiseRun::make_call, this),
               dice_.next()),
        blocks_(cluster_, clients_, history_, stock_,
                std::bind_front(&NoiseRun::was_troubled, this), dice_.next(),
                options.checked_share),
        survey_(cluster_),
        is_faulty_(options.nodes),
        troubled_until_(options.nodes, Instant{}),
        failing_since_(size_, Instant::max()) {}

  Report run() {
    try {
      measure();
      clients_.stop();
      read_back();
      report_["calls_checked"] = history_.records.size();
      check_history(history_);
    } catch (const Violation& violation) {
      report_["violation"] = violation.what();
    }
    report_["ok"] = !report_.contains("violation");
    return report_;
  }

 private:
  void measure() {
    Agenda& agenda = cluster_.agenda();
    agenda.run_for(kNoiseWarmUp);
    flood_.pour(options_.calls * size_);
    blocks_.set_rate(options_.block_calls * size_);
    agenda.run_for(1s);

    const Meter meter(cluster_);
    const uint64_t offered = flood_.tally().offered;
    start_noise();
    if (options_.burst_blocks > 0) blocks_.burst(options_.burst_blocks);
    agenda.run_for(span_of(options_.seconds));
    report_costs(meter, flood_.tally().offered - offered);

    blocks_.set_rate(0);
    while (!blocks_.is_drained()) agenda.run_for(kNoticedDelay);
    counted_until_ = cluster_.now();
    agenda.run_for(1s);  // A range whose last call failed needs further calls to end its stall.
    flood_.pour(0);
    agenda.run_for(kPromisedBound);
    report_calls();
    report_reactions();
  }

  // A few keys at a time, as reading all blocks at once would overload weak machines.
  void read_back() {
    for (const std::string& key : std::vector(history_.keys())) {
      ++unread_;
      read(key, cluster_.now() + kPromisedRecovery);
      cluster_.agenda().run_until([this] { return unread_ < options_.nodes; }, 1h);
    }
    if (!cluster_.agenda().run_until([this] { return unread_ == 0; }, 1h)) {
      throw Violation("deadline", "a read is never answered");
    }
  }

  void read(const std::string& key, Instant limit) {
    if (cluster_.now() > limit) throw Violation("usable", key + " cannot be read for 30 s");
    const auto again = [=, this] {
      cluster_.agenda().after(10ms, [=, this] { read(key, limit); });
    };
    Process& process = cluster_.process({reader_dice_.below(size_)});
    if (!process.running()) return again();
    const Answer answer = [=, this](const std::optional<Outcome>& outcome) {
      if (!outcome || harness::is_error(outcome->status)) return again();
      --unread_;
    };
    clients_.call(process, {Op::kGet, key}, answer, true);
  }

  void start_noise() {
    began_ = cluster_.now();
    ends_ = began_ + span_of(options_.seconds);
    std::vector<NodeId> nodes;
    for (uint32_t node = 0; node < options_.nodes; ++node) nodes.push_back({node});
    noise_dice_.shuffle(nodes);
    for (const NodeId node : std::span(nodes).first(options_.slow_nodes)) {
      is_faulty_[node.value] = true;
      trouble(node, Instant::max());
      set_slowdown(node, options_.slowdown);
      cluster_.agenda().after(ends_ - began_, [=, this] { set_slowdown(node, 1); });
    }
    if (options_.freeze_gap > 0) freeze_later();
    for (const harness::Fault& fault : options_.faults) {
      cluster_.agenda().after(fault.at, [this, fault] { strike(fault); });
    }
  }

  void set_slowdown(NodeId node, double factor) {
    for (const Rank rank : cluster_.layout().ranks_of(node)) {
      cluster_.process(rank).slow_down(factor);
      if (options_.is_stolen) cluster_.process(rank).count_as_stolen(1 - 1 / factor);
    }
  }

  void trouble(NodeId node, Instant until) {
    troubled_until_[node.value] = std::max(troubled_until_[node.value], until);
  }

  [[nodiscard]] bool was_troubled(Rank rank, Instant since) const {
    return troubled_until_[cluster_.layout().node_of(rank).value] >= since - kWakingTime;
  }

  // In half of the freezes the node's clock stops too.
  void freeze_later() {
    cluster_.agenda().after(noise_dice_.gap(options_.nodes / options_.freeze_gap), [this] {
      if (cluster_.now() >= ends_) return;
      const NodeId node{noise_dice_.below(options_.nodes)};
      const Span length = noise_dice_.magnitude(span_of(options_.shortest_freeze_ms / 1000),
                                                span_of(options_.longest_freeze_ms / 1000));
      const bool clock_stops = noise_dice_.chance(0.5);
      for (const Rank rank : cluster_.layout().ranks_of(node)) {
        Process& process = cluster_.process(rank);
        process.pause(clock_stops);
        cluster_.agenda().after(length, [&process] { process.resume(); });
      }
      trouble(node, cluster_.now() + length);
      ++freezes_;
      freeze_later();
    });
  }

  void strike(const harness::Fault& fault) {
    const std::vector<NodeId> nodes = harness::choose(
        fault.victims, cluster_.layout(), cluster_.view().council(), gone_, noise_dice_.next());
    const bool is_for_good = fault.length == Duration{};
    if (is_for_good) gone_.insert(gone_.end(), nodes.begin(), nodes.end());
    for (const NodeId node : nodes) {
      is_faulty_[node.value] = true;
      trouble(node, is_for_good ? Instant::max() : cluster_.now() + fault.length);
    }
    injector_.apply(fault.kind, injector_.ranks_of(nodes), fault.length);
  }

  // The part that troubled nodes have in a call's range, by the placement at launch.
  [[nodiscard]] std::string cause_of(RangeId range, Instant began) const {
    const auto is_troubled = [&](Member who) {
      return troubled_until_[cluster_.layout().node_of(who.rank).value] >= began;
    };
    const Members& holders = launch_->range(range).holders;
    const auto count = std::ranges::count_if(holders, is_troubled);
    if (count == 0) return "no_holder";
    if (count > 1) return "several_holders";
    return is_troubled(holders.front()) ? "primary" : "follower";
  }

  void make_call(Process& process, Answer counted) {
    Call call = workload_.next();
    const RangeId range = cluster_.layout().range_of(call.key);
    Answer answer = [this, range, rank = process.rank(), began = cluster_.now(),
                     counted = std::move(counted)](const std::optional<Outcome>& outcome) {
      counted(outcome);
      if (outcome && began >= began_) on_answer(rank, range, began, *outcome);
    };
    if (position_of(call.key) % options_.checked_share == 0) {
      clients_.call(process, std::move(call), std::move(answer));
    } else {
      process.call(std::move(call), std::move(answer));
    }
  }

  // A stall runs from the start of a call until it succeeds or, if it fails, until another in its
  // range does.
  void on_answer(Rank rank, RangeId range, Instant began, const Outcome& outcome) {
    const bool failed = harness::is_error(outcome.status);
    const Span took = cluster_.now() - began;
    if (was_troubled(rank, began)) {
      if (began < counted_until_) own_.add(took, failed);
      return;
    }
    Instant& since = failing_since_[range.value];
    if (began < counted_until_) {
      others_.add(took, failed);
      by_cause_[cause_of(range, began)].add(took, failed);
      since = std::min(since, began);
    }
    if (since == Instant::max()) return;
    stall_ = std::max(stall_, cluster_.now() - since);
    if (!failed) since = Instant::max();
  }

  void report_costs(const Meter& meter, uint64_t calls) {
    const Report mean = meter.report()["mean_rank"];
    const double percent = mean["percent_of_a_core"];
    const double messages = mean["messages_sent_a_second"];
    const double rate =
        static_cast<double>(std::max(calls, uint64_t{1})) / size_ / options_.seconds;
    report_["percent_busy"] = std::round(percent * options_.ranks_per_node);
    report_["microseconds_a_call"] = std::round(percent * 1e4 / rate);
    report_["messages_a_call"] = std::round(messages / rate * 100) / 100;
  }

  void report_calls() {
    report_["stall_ms"] = milliseconds_of(stall_);
    report_["other_ranks"] = others_.report();
    report_["own_ranks"] = own_.report();
    for (const auto& [cause, times] : by_cause_) report_["troubled"][cause] = times.report();
    if (options_.block_megabytes > 0) report_["blocks"] = report_of(blocks_, cluster_);
  }

  void report_reactions() {
    uint64_t all = 0;
    uint64_t healthy = 0;
    for (const Rank rank : first_ranks(size_)) {
      const uint32_t count = survey_.suspensions()[rank.value];
      all += count;
      healthy += is_faulty_[cluster_.layout().node_of(rank).value] ? 0 : count;
    }
    std::map<std::string, uint64_t> rare_paths;
    for (const Process& process : cluster_.processes()) {
      for (const auto& [name, times] : process.stats().events) rare_paths[name] += times;
    }
    report_.update({{"freezes", freezes_},
                    {"views", cluster_.view().epoch().value},
                    {"suspensions", all},
                    {"suspensions_of_healthy_ranks", healthy},
                    {"repair_bytes", total(cluster_, &Stats::repair_bytes_sent)},
                    {"rare_paths", rare_paths}});
  }

  NoiseOptions options_;
  Dice dice_;
  Dice noise_dice_;  // The same seed gives the same noise, whatever the protocol does.
  Cluster cluster_;
  ViewPtr launch_ = cluster_.shared_view();
  uint32_t size_;
  Stock stock_;
  harness::History history_;
  Injector injector_;
  harness::WorkloadOptions keys_;
  Clients clients_;
  Dice reader_dice_;
  harness::Workload workload_;
  Flood flood_;
  BlockLoad blocks_;
  Survey survey_;
  Report report_;
  Instant began_ = Instant::max();
  Instant ends_ = Instant::max();
  Instant counted_until_ = Instant::max();  // A burst may outlast the noise.
  uint64_t freezes_ = 0;
  uint64_t unread_ = 0;
  std::vector<NodeId> gone_;
  std::vector<bool> is_faulty_;          // By node: slowed or struck.
  std::vector<Instant> troubled_until_;  // By node: that, or frozen.
  std::vector<Instant> failing_since_;   // By range.
  Span stall_{};
  CallTimes others_;
  CallTimes own_;
  std::map<std::string, CallTimes> by_cause_;
};

}  // namespace

Report run_noise(const NoiseOptions& options) { return NoiseRun(options).run(); }

}  // namespace holdfast::sim
