#include "command/status/health_metrics.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <map>
#include <numeric>

#include "base/checksum.h"
#include "command/status/ensemble_forms.h"
#include "command/status/exposition.h"
#include "command/status/report_words.h"
#include "wire/codec.h"

namespace holdfast::tools {
namespace {

using core::HealthReport;
using core::Stats;

std::string help_of_gauge(const std::string& name) {
  static const std::map<std::string_view, const char*> kHelp{
      {"job_ranks", "Ranks at launch"},
      {"job_nodes", "Nodes that the ranks run or ran on"},
      {"job_domains", "Failure domains"},
      {"job_copies", "Copies that each key should have"},
      {"job_view", "Number of the view, which rises with each change of membership"},
      {"job_closing", "1 if the job is closing"},
      {"job_restoring", "1 while the job loads its snapshot"},
      {"job_domains_known", "1 if every node's failure domain is known"},
      {"job_on_one_host", "1 if all ranks share one host"},
      {"ranks_up", "Ranks that the view has as up"},
      {"ranks_down", "Ranks that the view has as silent or dead"},
      {"ranks_not_answering", "Ranks that are up and did not answer"},
      {"council_seats", "Seats of the council"},
      {"council_up", "Seats that answered; failover needs a majority"},
      {"ranges_short_of_copies", "Ranges with fewer copies than they should have"},
      {"ranges_in_one_domain", "Ranges with all their copies in one domain"},
      {"ranges_unavailable", "Ranges that cannot answer"},
      {"ranges_lost", "Ranges whose every copy is gone"},
      {"ranges_refusing_values", "Ranges that store no values for lack of room for a copy"},
      {"ranges_refusing_writes", "Ranges that serve only reads, as too many ranks have gone"},
      {"ranges_fewest_copies", "Copies of the weakest range"},
      {"ranges_missing_copies", "Copies that repair has yet to make"},
      {"ranges_filling", "Ranges that serve while their older keys are copied"},
      {"ranges_in_doubt", "Ranges whose every holder refuses connections"},
      {"ranges_undecidable", "Ranges of which only dead ranks know who has the latest writes"},
      {"survives_nodes", "Further nodes that may die with no data lost"},
      {"survives_any_domain", "1 if any one domain may die with no data lost"},
      {"survives_five_percent_nodes", "Five percent of the nodes that answered"},
      {"survives_five_percent_loss_chance", "Highest chance of a loss if so many die at once"},
      {"repair_copies_under_way", "Copies that are being made"},
      {"repair_copies_benched", "Copies whose holders are late, so that calls go on without them"},
      {"repair_bytes_per_second", "Rate at which repair sends"},
      {"data_keys", "Keys, counting one copy"},
      {"data_bytes", "Keys and values, counting one copy"},
      {"memory_used_bytes", "Memory that counts against the ranks' budgets"},
      {"memory_budget_bytes", "Sum of the ranks' budgets"},
      {"memory_fullest_rank_ratio", "Share of its budget that the fullest rank uses"},
      {"memory_full_ranks", "Ranks within 1% of what writes may fill"},
      {"memory_full_writes_per_second", "Rate of writes that end Full"},
      {"calls_reads_per_second", "Rate of reads"},
      {"calls_writes_per_second", "Rate of writes"},
      {"calls_errors_per_second", "Rate of calls that end Unavailable, Lost or Unknown"},
      {"calls_read_bytes_per_second", "Rate at which values are read"},
      {"calls_written_bytes_per_second", "Rate at which values are written"},
      {"calls_p50_seconds", "Median time of a call, rounded up"},
      {"calls_p99_seconds", "99th percentile of the time of a call, rounded up"},
      {"blocks_coded", "Values that are stored as fragments"},
      {"blocks_coded_bytes", "Size of those values"},
      {"blocks_fragments", "Fragments on the ranks that answered"},
      {"blocks_fragment_bytes", "Memory that those fragments take"},
      {"blocks_uncounted", "Blocks not yet checked since the last change of membership"},
      {"blocks_unsafe", "Blocks that the loss of two nodes or a domain could take"},
      {"blocks_unavailable", "Blocks with too few fragments on ranks that are up"},
      {"blocks_lost", "Blocks with too few fragments left"},
      {"snapshots_every_seconds", "Period of the job's own snapshots, or 0"},
      {"snapshots_saved", "1 once a snapshot has been saved"},
      {"snapshots_unsaved_seconds", "Age of the last snapshot, or of the job if it has none"},
      {"snapshots_failing", "1 if the last save failed or stalled"},
      {"snapshots_overdue", "1 if two snapshots in a row are missing"},
      {"slow_calls_awaiting_answer", "Calls of over 0.25 s that have been sent"},
      {"slow_calls_awaiting_turn", "Calls of over 0.25 s that wait at their own rank"}};
  const auto found = kHelp.find(name);
  return found != kHelp.end() ? found->second : "As in holdfast status --json";
}

void add_node_gauges(Exposition& out, const HealthReport& nodes) {
  using Gauge = std::pair<const char*, const char*>;
  for (const auto& [field, help] : {
           Gauge{"ranks", "Ranks of the node"},
           Gauge{"ranks_answering", "Ranks of the node that answered"},
           Gauge{"slow",
                 "1 if its delay is far above the other nodes', or it is suspended as slow"},
           Gauge{"full", "1 if a rank of the node is within 1% of what writes may fill"},
           Gauge{"delay_seconds", "What the node adds to a round trip"},
           Gauge{"used_bytes", "Memory that counts against its ranks' budgets"},
           Gauge{"budget_bytes", "Sum of its ranks' budgets"},
           Gauge{"fullest_rank_ratio", "Share of its budget that its fullest rank uses"},
       }) {
    out.family(fmt::format("node_{}", field), "gauge", help);
    for (const HealthReport& node : nodes) {
      if (node[field].is_null()) continue;
      out.sample(metric_label("node", node["node"].get<std::string>()) + "," +
                     metric_label("domain", node["domain"].get<std::string>()),
                 node[field]);
    }
  }
}

void add_limit_gauges(Exposition& out, const HealthReport& limits) {
  using Gauge = std::pair<const char*, const char*>;
  if (limits.empty()) return;
  for (const auto& [field, help] : {
           Gauge{"used_bytes", "Memory that the keys under a limited prefix take"},
           Gauge{"allowed_bytes", "Memory that they may take"},
           Gauge{"fullest_range_ratio", "How much of its share their fullest range uses"},
       }) {
    out.family(fmt::format("limit_{}", field), "gauge", help);
    for (const HealthReport& limit : limits)
      out.sample(metric_label("prefix", key_in(limit)), limit[field]);
  }
}

using LabelledSums = std::vector<std::pair<std::string, const Stats*>>;

// A node's sums fall when one of its ranks stops answering, which Prometheus would take for a reset
// and a burst of calls. So each set of processes has its own series, and no series ever falls.
LabelledSums labelled_sums(const core::Reading& now) {
  LabelledSums sums;
  for (core::NodeId id; id.value < now.nodes.size(); id = id.next()) {
    const core::NodeFigures& node = now.nodes[id.value];
    if (node.members.empty()) continue;
    sums.emplace_back(
        fmt::format("{},processes=\"{:08x}\"", metric_label("node", now.view->layout().name_of(id)),
                    core::hash_of(core::encode(node.members)) >> 32),
        &node.sum);
  }
  return sums;
}

void add_node_counters(Exposition& out, const LabelledSums& sums) {
  const auto add = [&](const char* more_labels, const auto& count_of) {
    for (const auto& [labels, sum] : sums)
      out.sample(labels + more_labels, std::invoke(count_of, *sum));
  };
  out.family("calls_total", "counter", "Calls that the node's ranks and their guests have made");
  add(",kind=\"read\"", &Stats::reads);
  add(",kind=\"write\"", &Stats::writes);
  out.family("call_bytes_total", "counter", "Values that those calls have moved");
  add(",kind=\"read\"", &Stats::read_bytes);
  add(",kind=\"write\"", &Stats::written_bytes);
  out.family("errors_total", "counter", "Those calls that ended in an error");
  add(",kind=\"unavailable\"",
      [](const Stats& sum) { return sum.errors - sum.unknown_writes - sum.lost_calls; });
  add(",kind=\"unknown\"", &Stats::unknown_writes);
  add(",kind=\"lost\"", &Stats::lost_calls);
  add(",kind=\"full\"", &Stats::full_writes);
  out.family("served_total", "counter", "Requests that have reached the node as a primary");
  add("", &Stats::served);
  out.family("walks_total", "counter", "The node's gets that were answered by a walk");
  add("", &Stats::walks);
  out.family("benches_total", "counter", "Times that the node went on without a late holder");
  add("", &Stats::benches);
  out.family("takeovers_total", "counter", "Times that the node took over from a late primary");
  add("", &Stats::takeovers);
  out.family("messages_sent_total", "counter", "Messages that the node has sent to ranks");
  add("", &Stats::messages_sent);
  out.family("repair_sent_bytes_total", "counter", "What the node has sent for repair");
  add("", &Stats::repair_bytes_sent);
}

// Every second bucket of Stats, from 64 us to 4.2 s.
void add_node_histograms(Exposition& out, const LabelledSums& sums) {
  constexpr int kFirstBucket = 6;
  out.family("call_duration_seconds", "histogram", "Time of the node's calls, waits aside");
  for (const auto& [labels, sum] : sums) {
    const auto& counts = sum->latency;
    for (int bucket = kFirstBucket; bucket + 1 < std::ssize(counts); bucket += 2) {
      out.sample(fmt::format("{},le=\"{}\"", labels, (1 << bucket) / 1e6),
                 std::accumulate(counts.begin(), counts.begin() + bucket + 1, 0UL), "_bucket");
    }
    const uint64_t calls = std::accumulate(counts.begin(), counts.end(), 0UL);
    out.sample(labels + ",le=\"+Inf\"", calls, "_bucket");
    out.sample(labels, static_cast<double>(sum->latency_sum_us) / 1e6, "_sum");
    out.sample(labels, calls, "_count");
  }
}

}  // namespace

std::string health_metrics(const HealthReport& health) {
  Exposition out;
  out.family("verdict", "gauge", "1 for the job's verdict, and 0 for the others");
  for (const char* verdict : {"safe", "degraded", "unavailable", "lost"}) {
    out.sample(metric_label("verdict", verdict), health["verdict"] == verdict);
  }
  for (const auto& [section, figures] : health.items()) {
    if (section == "ensemble") continue;
    for (const auto& [field, figure] : figures.items()) {
      if (!figure.is_number() && !figure.is_boolean()) continue;
      std::string name = fmt::format("{}_{}", section, field);
      const bool is_scaled = absl::StrReplaceAll({{"_microseconds", "_seconds"}}, &name) > 0;
      out.family(name, "gauge", help_of_gauge(name));
      out.sample("", is_scaled ? HealthReport(figure.get<double>() / 1e6) : figure);
    }
  }
  out.family("domain_ranks_down", "gauge", "Silent and dead ranks of a domain that has any");
  for (const HealthReport& domain : health["ranks"]["down_by_domain"]) {
    out.sample(metric_label("domain", domain["domain"].get<std::string>()),
               domain["silent"].size() + domain["dead"].size());
  }
  add_limit_gauges(out, health["limits"]);
  out.family("hot_key_ratio", "gauge", "Share of all calls that a hot key has");
  for (const HealthReport& key : health["trouble"]["hot_keys"]) {
    out.sample(metric_label("key", key_in(key)), key["share"]);
  }
  out.family("report_timestamp_seconds", "gauge", "When this report was made");
  out.sample("", seconds_since_1970());
  return out.text + (health.contains("ensemble") ? ensemble_metrics(health["ensemble"]) : "");
}

std::string node_metrics(const HealthReport& nodes, const core::Reading& now) {
  Exposition out;
  add_node_gauges(out, nodes);
  const LabelledSums sums = labelled_sums(now);
  add_node_counters(out, sums);
  add_node_histograms(out, sums);
  return out.text;
}

}  // namespace holdfast::tools
