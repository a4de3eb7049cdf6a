#include "testing/sim/measures/repair_run.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "testing/sim/checks/invariants.h"
#include "testing/sim/load/load.h"
#include "testing/sim/load/stock.h"
#include "testing/sim/measures/meter.h"

namespace holdfast::sim {
namespace {

constexpr Span kFloodLead = 5s;  // For the queues to fill before the fault.
constexpr Span kRepairPollInterval = 10ms;
constexpr double kSmallCallsPerRank = 5;  // A second.
constexpr int kTurnsAfterwards = 10;
constexpr size_t kKeysBesideBlocks = 20;  // In each range.

class RepairRun {
 public:
  explicit RepairRun(const RepairOptions& options)
      : options_(options),
        dice_(options.job.seed),
        cluster_(job_for(options.job), dice_.next()),
        size_(cluster_.layout().size()),
        injector_(cluster_, history_, dice_.next()),
        clients_(cluster_, history_, Load::workload_for(cluster_.layout()), dice_.next()),
        light_(cluster_, clients_, dice_.next()),
        flood_(cluster_, first_ranks(size_), std::bind_front(&RepairRun::call, this), dice_.next()),
        survey_(cluster_) {
    const auto bytes = static_cast<size_t>(options.range_megabytes * 1e6);
    const uint32_t value_bytes = options.job.value_bytes;
    if (options.block_bytes > 0) stock("block", bytes / options.block_bytes, options.block_bytes);
    keys_ = stock("flood", options.block_bytes > 0 ? kKeysBesideBlocks : bytes / value_bytes,
                  value_bytes);
  }

  Report run() {
    report_["job"] = {{"ranks", size_}, {"copies", cluster_.layout().copies()}};
    try {
      const double load = options_.job.load;
      if (load > 0) flood_.pour(load * measure_capacity(options_.job));
      light_.set_rate(kSmallCallsPerRank * size_);
      cluster_.agenda().run_for(kFloodLead);
      report_["goodput_before"] = std::round(flood_.tally().done / seconds_of(kFloodLead));
      strike();
      watch();
      report_calm();
      check_history(history_);
    } catch (const Violation& violation) {
      report_["violation"] = violation.what();
    }
    report_["ok"] = !report_.contains("violation");
    return report_;
  }

 private:
  // So many keys in each range.
  std::vector<std::string> stock(std::string_view prefix, size_t count, uint32_t value_bytes) {
    std::vector<std::string> keys;
    std::vector<size_t> counts(size_);
    for (uint64_t number = 1; keys.size() < count * size_; ++number) {
      std::string key = fmt::format("{}/{}", prefix, number);
      if (counts[cluster_.layout().range_of(key).value]++ >= count) continue;
      Stock::store(cluster_, key, number, value_of(value_bytes));
      keys.push_back(std::move(key));
    }
    return keys;
  }

  static Value value_of(uint32_t bytes) {
    return bytes >= kLargeValueBytes ? Value::hollow("data", bytes)
                                     : Value::copy_of(std::string(bytes, 'x'));
  }

  void call(Process& process, Answer answer) {
    const bool gets = options_.job.gets;
    process.call({gets ? Op::kGet : Op::kPut, dice_.pick(keys_),
                  gets ? Value() : value_of(options_.job.value_bytes)},
                 std::move(answer));
  }

  void strike() {
    for (RangeId id; id.value < size_; id = id.next()) {
      lists_before_.push_back(cluster_.view().range(id).holders);
    }
    Dice dice(options_.job.seed);  // The same victims at any load.
    Members holders = lists_before_[dice.below(size_)];
    dice.shuffle(holders);
    std::vector<NodeId> nodes;
    for (const Member holder : holders) {
      if (nodes.size() < options_.victims) nodes.push_back(cluster_.layout().node_of(holder.rank));
    }
    const Ranks victims = injector_.ranks_of(nodes);
    for (const Rank rank : victims) {
      light_.excuse(rank);
      if (options_.leave) {
        cluster_.process(rank).call({.op = Op::kLeave, .timeout = 24h}, [](const auto&) {});
      }
    }
    if (!options_.leave) injector_.apply(FaultKind::kKill, victims, kForGood);
  }

  void watch() {
    const Instant began = cluster_.now();
    const Tally before = flood_.tally();
    light_.take_experience();
    report_["keys_back_s"] = report_["on_floor_s"] = 0.0;
    double seconds = 0;
    std::vector<double> megabytes;
    uint64_t copied = 0;
    for (bool full = false; !full && seconds < options_.patience;) {
      cluster_.agenda().run_for(kRepairPollInterval);
      seconds = milliseconds_of(cluster_.now() - began) / 1000;
      if (seconds >= static_cast<double>(megabytes.size() + 1)) {
        const uint64_t sent = total(cluster_, &Stats::repair_bytes_sent);
        megabytes.push_back(std::round((sent - std::exchange(copied, sent)) / 1e4) / 100);
      }
      full = true;
      for (RangeId id; id.value < size_; id = id.next()) {
        if (!cluster_.view().serves(id)) report_["keys_back_s"] = seconds;
        if (!cluster_.view().serves(id) || cluster_.view().is_filling(id))
          report_["on_floor_s"] = seconds;
        full = full && is_full(id);
      }
      if (full) report_["full_copies_s"] = seconds;
    }
    report_["megabytes_by_second"] = megabytes;
    report_roofline();
    report_["goodput_meanwhile"] = std::round((flood_.tally().done - before.done) / seconds);
    report_["unknown"] = flood_.tally().unknown - before.unknown;
    report_["light_calls"] = report_of(light_.take_experience());
    report_["repair_bytes"] = total(cluster_, &Stats::repair_bytes_sent);
    report_["views"] = cluster_.view().epoch().value;
    uint64_t suspensions = 0;
    for (const Rank rank : first_ranks(size_)) {
      if (!light_.is_excused(rank)) suspensions += survey_.suspensions()[rank.value];
    }
    report_["suspensions_of_healthy_ranks"] = suspensions;
    if (!report_.contains("full_copies_s")) {
      throw Violation("full copies", fmt::format("not after {} s", options_.patience));
    }
  }

  // Once the flood has ended too, no rest may keep a call like its own from any range.
  void report_calm() {
    flood_.stop();
    cluster_.agenda().run_until([this] { return flood_.is_drained(); }, 1min);
    Flood trickle(cluster_, first_ranks(size_), std::bind_front(&RepairRun::call, this), 1);
    for (int turn = 0; turn < kTurnsAfterwards; ++turn) {
      trickle.burst(1);
      cluster_.agenda().run_for(100ms);
    }
    cluster_.agenda().run_until([&] { return trickle.is_drained(); }, 1min);
    report_["errors_afterwards"] = trickle.tally().unavailable + trickle.tally().unknown;
  }

  [[nodiscard]] bool is_full(RangeId id) const {
    const Members& holders = cluster_.view().range(id).holders;
    return holders.size() >= cluster_.layout().copies() &&
           std::ranges::none_of(holders, [&](Member who) { return light_.is_excused(who.rank); });
  }

  // The copies that were made, and what the busiest link needs to take in its part of them.
  void report_roofline() {
    std::vector<uint32_t> received(cluster_.layout().node_count());
    uint32_t copies = 0;
    for (RangeId id; id.value < size_; id = id.next()) {
      for (const Member holder : cluster_.view().range(id).holders) {
        if (contains(lists_before_[id.value], holder)) continue;
        ++received[cluster_.layout().node_of(holder.rank).value];
        ++copies;
      }
    }
    const double one = options_.range_megabytes * 1e6 / cluster_.model().node_bytes_per_second;
    report_["copies_made"] = copies;
    report_["one_copy_s"] = one;
    report_["busiest_learner_s"] = one * std::ranges::max(received);
  }

  RepairOptions options_;
  Dice dice_;
  Cluster cluster_;
  uint32_t size_;
  harness::History history_;
  Injector injector_;
  Clients clients_;
  Load light_;
  Flood flood_;
  Survey survey_;
  std::vector<std::string> keys_;
  std::vector<Members> lists_before_;
  Report report_;
};

}  // namespace

Report run_repair(const RepairOptions& options) { return RepairRun(options).run(); }

}  // namespace holdfast::sim
