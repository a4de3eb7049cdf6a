// Load, memory and snapshots: for the job, for each node and for the busiest keys.
#include <absl/strings/escaping.h>

#include <algorithm>
#include <numeric>

#include "client/policy/health.h"
#include "protocol/flow/timing.h"

namespace holdfast::core {
namespace {

// A snapshot is overdue after twice the usual time between two, and this.
constexpr Duration kSlackForSaves = std::chrono::seconds(10);
// A key that was drawn less often may have been drawn by chance.
constexpr uint64_t kLeastKeySamples = 3;
constexpr uint64_t kLeastHotSamples = 8;
constexpr double kLeastHotShare = 0.1;
constexpr double kLeastHotRate = 100;

double in_seconds(Duration span) { return std::chrono::duration<double>(span).count(); }

// The upper end of the bucket that holds the quantile, in microseconds; 0 if there were no calls.
uint64_t quantile_us(const decltype(Stats::latency)& counts, double share) {
  const auto calls = static_cast<double>(std::accumulate(counts.begin(), counts.end(), 0UL));
  double seen = 0;
  for (size_t bucket = 0; bucket < counts.size() && calls > 0; ++bucket) {
    seen += static_cast<double>(counts[bucket]);
    if (seen >= share * calls) return uint64_t{1} << bucket;
  }
  return 0;
}

// By how much counts have risen between two readings.
class Growth {
 public:
  Growth(const Reading& earlier, const Reading& now)
      : earlier_(earlier),
        seconds_(std::chrono::duration<double>(now.time - earlier.time).count()) {}

  // A node counts only if the same processes answered both times, as a new one counts from 0.
  void add(const NodeFigures& node) {
    if (node.members.empty()) return;
    const NodeId id = earlier_.view->layout().node_of(node.members.front().rank);
    const NodeFigures& before = earlier_.nodes[id.value];
    if (before.members != node.members) return;
    for (const auto field : kRisingStats) sum_.*field += node.sum.*field - before.sum.*field;
    for (size_t bucket = 0; bucket < sum_.latency.size(); ++bucket) {
      sum_.latency[bucket] += node.sum.latency[bucket] - before.sum.latency[bucket];
    }
  }

  [[nodiscard]] double rate(uint64_t Stats::*field) const {
    return static_cast<double>(sum_.*field) / seconds_;
  }
  [[nodiscard]] HealthReport calls() const {
    return {{"reads_per_second", rate(&Stats::reads)},
            {"writes_per_second", rate(&Stats::writes)},
            {"errors_per_second", rate(&Stats::errors)},
            {"read_bytes_per_second", rate(&Stats::read_bytes)},
            {"written_bytes_per_second", rate(&Stats::written_bytes)},
            {"p50_microseconds", quantile_us(sum_.latency, 0.5)},
            {"p99_microseconds", quantile_us(sum_.latency, 0.99)}};
  }

 private:
  const Reading& earlier_;
  double seconds_;
  Stats sum_;
};

// What holds calls up: how many are slow, and whom the oldest waits for.
HealthReport assess_slow_calls(const Reading& now, const Stats& total) {
  HealthReport slow{{"awaiting_answer", total.slow_sent},
                    {"awaiting_turn", total.slow_unsent},
                    {"oldest", nullptr}};
  const Layout& layout = now.view->layout();
  if (total.slow_sent + total.slow_unsent == 0 || total.slowest_range.value >= layout.size()) {
    return slow;
  }
  std::vector<std::string> holders;
  std::vector<std::string> silent;
  for (const Member holder : now.view->range(total.slowest_range).holders) {
    holders.push_back(layout.site_of(holder.rank).node);
    if (!now.answered[holder.rank.value]) silent.push_back(holders.back());
  }
  slow["oldest"] = {{"seconds", in_seconds(total.slowest)},
                    {"range", total.slowest_range.value},
                    {"nodes", holders},
                    {"nodes_not_answering", silent}};
  return slow;
}

HealthReport assess_snapshots(const SeriesOptions& series, const SaveStats& job) {
  const Duration unsaved = job.since_saved.value_or(job.since_open);
  const bool is_failing = is_more_recent(job.since_failing, job.since_saved);
  const bool is_overdue =
      series.every > Duration{} && (unsaved - kSlackForSaves) / 2 > series.every + job.took;
  return {{"directory", series.directory},
          {"every_seconds", in_seconds(series.every)},
          {"saved", job.since_saved.has_value()},
          {"unsaved_seconds", in_seconds(unsaved)},
          {"failing", is_failing},
          {"overdue", is_overdue},
          {"error", is_failing ? job.trouble : ""}};
}

Duration median_delay(const Reading& now) {
  std::vector<Duration> delays;
  for (const NodeFigures& node : now.nodes) {
    if (node.delay) delays.push_back(*node.delay);
  }
  std::ranges::sort(delays);
  return delays.empty() ? Duration{} : delays[(delays.size() - 1) / 2];
}

struct NodeState {
  const char* word;
  bool is_slow = false;
};

// That of the first rank which is in trouble.
NodeState state_of_node(const Reading& now, NodeId node) {
  for (const Rank rank : now.view->layout().ranks_of(node)) {
    const RankState& state = now.view->state(rank);
    if (now.answered[rank.value]) continue;
    if (now.view->is_up(rank)) return {"not answering"};
    if (state.drained) return {"drained"};
    if (state.standing == Standing::kDead) return {"dead"};
    if (!state.bad_path) return {"silent"};
    if (is_between_two(state.bad_path->fault)) return {"cut off"};
    return {state.bad_path->fault == PathFault::kLoss ? "losing packets" : "suspended", true};
  }
  return {"up"};
}

}  // namespace

void set_bytes(HealthReport& object, const std::string& name, std::string_view bytes) {
  HealthReport text = bytes;
  try {
    text.dump();
    object[name] = std::move(text);
  } catch (const HealthReport::type_error&) {
    object[name + "_base64"] = absl::Base64Escape({bytes.data(), bytes.size()});
  }
}

HealthReport assess_nodes(const Reading& earlier, const Reading& now) {
  const Layout& layout = now.view->layout();
  const Duration usual = median_delay(now);
  using Urgency = std::tuple<bool, bool, bool, double>;
  std::vector<std::pair<Urgency, HealthReport>> rows;
  for (NodeId id; id.value < layout.node_count(); id = id.next()) {
    const NodeFigures& node = now.nodes[id.value];
    const std::vector<Rank>& ranks = layout.ranks_of(id);
    const NodeState state = state_of_node(now, id);
    const bool is_slow = state.is_slow || (node.delay && is_far_later(*node.delay, usual));
    Growth growth(earlier, now);
    growth.add(node);
    HealthReport row{{"node", layout.name_of(id)},
                     {"domain", layout.name_of(layout.domain_of(ranks.front()))},
                     {"state", state.word},
                     {"slow", is_slow},
                     {"full", node.full_ranks > 0},
                     {"ranks", ranks.size()},
                     {"ranks_answering", node.members.size()},
                     {"delay_seconds", nullptr},
                     {"served_per_second", growth.rate(&Stats::served)},
                     {"used_bytes", node.sum.memory_bytes},
                     {"budget_bytes", node.sum.memory_budget},
                     {"fullest_rank_ratio", node.fullest_ppm / 1e6}};
    if (node.delay) row["delay_seconds"] = in_seconds(*node.delay);
    row.update(growth.calls());
    rows.emplace_back(Urgency(is_slow, node.members.size() < ranks.size(), node.full_ranks > 0,
                              growth.rate(&Stats::served)),
                      std::move(row));
  }
  std::ranges::stable_sort(rows, std::greater{}, [](const auto& row) { return row.first; });
  HealthReport nodes = HealthReport::array();
  for (auto& [urgency, row] : rows) nodes.push_back(std::move(row));
  return nodes;
}

HealthReport assess_keys(const Reading& now, size_t most) {
  double total = 0;
  for (const KeyLoad& each : now.keys) total += static_cast<double>(each.calls_per_hour);
  HealthReport keys = HealthReport::array();
  for (const KeyLoad& each : now.keys) {
    if (keys.size() == most) break;
    if (each.samples < kLeastKeySamples) continue;
    const double share = static_cast<double>(each.calls_per_hour) / total;
    const double rate = static_cast<double>(each.calls_per_hour) / 3600;
    HealthReport& row = keys.emplace_back(HealthReport::object());
    set_bytes(row, "key", each.key);
    row["hot"] =
        each.samples >= kLeastHotSamples && share >= kLeastHotShare && rate >= kLeastHotRate;
    row["share"] = share;
    row["calls_per_second"] = rate;
    row["bytes_per_second"] = each.bytes_per_second;
  }
  return keys;
}

void assess_figures(const Reading& earlier, const Reading& now, HealthReport& health) {
  NodeFigures job;
  Growth growth(earlier, now);
  for (const NodeFigures& node : now.nodes) {
    add_up(job, node);
    growth.add(node);
  }
  const Stats& total = job.sum;
  health["repair"] = {{"copies_under_way", total.learners},
                      {"copies_benched", total.benched_copies},
                      {"bytes_per_second", growth.rate(&Stats::repair_bytes_sent)}};
  health["data"] = {{"keys", total.primary_keys}, {"bytes", total.primary_bytes}};
  health["memory"] = {{"used_bytes", total.memory_bytes},
                      {"budget_bytes", total.memory_budget},
                      {"fullest_rank_ratio", job.fullest_ppm / 1e6},
                      {"full_ranks", job.full_ranks},
                      {"full_writes_per_second", growth.rate(&Stats::full_writes)}};
  health["limits"] = HealthReport::array();
  for (const LimitUse& limit : total.limits) {
    HealthReport row = {{"used_bytes", limit.used_bytes},
                        {"allowed_bytes", limit.allowed_bytes},
                        {"fullest_range_ratio", limit.fullest_ppm / 1e6}};
    set_bytes(row, "key", limit.prefix);
    health["limits"].push_back(std::move(row));
  }
  health["calls"] = growth.calls();
  health["snapshots"] = assess_snapshots(now.view->plan().series, total.saves);
  health["slow_calls"] = assess_slow_calls(now, total);

  HealthReport trouble;
  for (const char* list : {"slow_nodes", "full_nodes", "hot_keys"}) {
    trouble[list] = HealthReport::array();
  }
  for (const HealthReport& node : assess_nodes(earlier, now)) {
    if (node["slow"] == true) trouble["slow_nodes"].push_back(node["node"]);
    if (node["full"] == true) trouble["full_nodes"].push_back(node["node"]);
  }
  for (const HealthReport& key : assess_keys(now, static_cast<size_t>(1 / kLeastHotShare))) {
    if (key["hot"] == true) trouble["hot_keys"].push_back(key);
  }
  health["trouble"] = std::move(trouble);
}

}  // namespace holdfast::core
