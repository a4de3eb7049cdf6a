#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "protocol/kademlia/codes.h"
#include "testing/harness/chaos/report/report.h"

namespace holdfast::harness {
namespace {

using Json = nlohmann::ordered_json;

double megabytes(uint64_t bytes) { return static_cast<double>(bytes) / 1e6; }

bool has_coded_blocks(const Report& report) {
  return core::codes_blocks(report.script.view->layout(), report.plan.copies);
}
Duration p99(const Tick& tick) { return tick.latency(0.99); }

std::string times(double figure, double base) {
  return base > 0 && figure > 0 ? fmt::format(" ({:.2f} times)", figure / base) : "";
}

std::string stall_line(const Tick& tick) {
  return fmt::format("stall {}, or {} without blocks", to_text(tick.stall),
                     to_text(tick.small_stall));
}

std::string p99_line(const Report& report) {
  std::string calm = to_text(p99(report.calm)) + " while calm";
  if (report.repair.repair_bytes == 0) return calm;
  return fmt::format("{} in repair, {}{}", to_text(p99(report.repair)), calm,
                     times(milliseconds(p99(report.repair)), milliseconds(p99(report.calm))));
}

std::string repair_line(const Report& report) {
  const double copied = megabytes(report.whole.repair_bytes);
  const double lost = megabytes(report.timeline.lost_bytes);
  std::string line =
      fmt::format("{:.1f} MB copied, {:.1f} MB lost{}", copied, lost, times(copied, lost));
  if (report.missed_bytes > 0) {
    line += fmt::format("; {}{:.1f} MB written to ranks that were away",
                        report.plan.sample == 1 ? "" : "about ", megabytes(report.missed_bytes));
    if (has_coded_blocks(report)) line += ", counting whole copies";
  }
  return line;
}

std::string copies_line(const Report& report) {
  if (report.timeline.views.empty()) return "not observed";
  const ViewNote& last = report.timeline.views.back();
  const std::vector<Tick>& ticks = report.timeline.ticks;
  return fmt::format(
      "fewest {} of {}; {}; each range ends in {} domains or more", report.fewest_copies,
      report.script.copies,
      report.full_copies
          ? fmt::format("full {} after the last fault", to_text(*report.full_copies))
          : fmt::format("{} ranges and {} coded blocks still short", last.short_ranges,
                        ticks.empty() ? 0 : ticks.back().unsafe_blocks),
      last.fewest_domains);
}

std::string phase_table(const Report& report) {
  constexpr std::string_view kRow = "{:>9} {:>9} {:>9} {:>8} {:>6} {:>9}  {}\n";
  std::string text =
      fmt::format(kRow, "From", "Stall", "No blocks", "Errors", "Views", "Suspended", "Event");
  for (const Phase& phase : report.phases) {
    text += fmt::format(kRow, to_text(phase.begin), to_text(phase.load.stall),
                        to_text(phase.load.small_stall), phase.load.errors, phase.views,
                        phase.healthy_suspensions, phase.event);
  }
  return text;
}

std::string criteria_table(const Report& report) {
  std::string text;
  for (const auto& [is_met, words] : report.criteria()) {
    text += fmt::format("{}  {}\n", is_met ? "pass" : "FAIL", words);
  }
  return text.empty() ? "" : fmt::format("\n{}\n{}\n", text, report.ok() ? "PASSED" : "FAILED");
}

std::string usage_text(const Usage& usage) {
  return fmt::format("{:.0f} messages/s, {:.1f} KB/s, {:.2f}% of a core",
                     usage.per_second(usage.messages), usage.per_second(usage.bytes) / 1e3,
                     100 * usage.core_share());
}

std::string summary_text(const UsageSummary& summary) {
  return fmt::format("{}; the busiest {}; at most {:.2f}%", usage_text(summary.total),
                     usage_text(summary.most_messages), 100 * summary.most_processor.core_share());
}

Json usage_json(const Usage& usage) {
  return {{"messages_per_second", usage.per_second(usage.messages)},
          {"bytes_per_second", usage.per_second(usage.bytes)},
          {"core_share", usage.core_share()}};
}

Json summary_json(const UsageSummary& summary) {
  return {{"mean", usage_json(summary.total)},
          {"most_messages", usage_json(summary.most_messages)},
          {"most_processor", usage_json(summary.most_processor)}};
}

Json costs_json(const Costs& costs) {
  Json json = {{"start_up_ms", milliseconds(costs.last_opening - costs.last_launch)},
               {"opening_bytes", costs.opening_bytes},
               {"bytes_beyond_data", costs.bytes_beyond_data},
               {"sockets", costs.sockets},
               {"race_ms", milliseconds(costs.race)},
               {"race_winners", costs.race_winners},
               {"race_losers", costs.race_losers},
               {"idle", summary_json(costs.idle)},
               {"calm", summary_json(costs.calm)},
               {"faults", Json::array()}};
  for (const UsageSummary& summary : costs.struck) json["faults"].push_back(summary_json(summary));
  return json;
}

Json views_json(const std::vector<ViewNote>& views) {
  Json json = Json::array();
  for (const ViewNote& view : views) {
    json.push_back({{"at_ms", milliseconds(view.at)},
                    {"epoch", view.epoch.value},
                    {"newly_suspended", view.newly_suspended.size()},
                    {"short_ranges", view.short_ranges},
                    {"unavailable_ranges", view.unavailable_ranges},
                    {"fewest_domains", view.fewest_domains}});
  }
  return json;
}

void add_costs(const Costs& costs, const auto& row) {
  row("Start-up", to_text(costs.last_opening - costs.last_launch) + " after the last launch");
  row("Memory", fmt::format("{:.1f} MB to open, at most {:.1f} MB beyond data; {} sockets",
                            megabytes(costs.opening_bytes), megabytes(costs.bytes_beyond_data),
                            costs.sockets));
  row("Race", fmt::format("{} won and {} lost, the last after {}", costs.race_winners,
                          costs.race_losers, to_text(costs.race)));
  row("Idle rank", summary_text(costs.idle));
  row("Calm rank", summary_text(costs.calm));
  for (size_t index = 0; index < costs.struck.size(); ++index) {
    row(fmt::format("In fault {}", index + 1), summary_text(costs.struck[index]));
  }
}

}  // namespace

std::string to_text(const Report& report) {
  const Plan& plan = report.plan;
  const Timeline& timeline = report.timeline;
  const Findings& findings = timeline.findings;
  std::string text;
  const auto row = [&](std::string_view name, const std::string& figures) {
    text += fmt::format("{:<13} {}\n", name, figures);
  };
  row("Job", fmt::format("{} ranks on {} nodes, {} to a domain; {:.1f} MB in {} copies{}",
                         plan.shape.ranks(), plan.shape.nodes, plan.shape.nodes_per_domain,
                         megabytes(timeline.held_bytes), report.script.copies,
                         has_coded_blocks(report) ? ", with coded blocks" : ""));
  row("Start", fmt::format("opened in {}, data stored by {}", to_text(timeline.opening),
                           to_text(timeline.loading)));
  row("Load", fmt::format("{:.0f} calls/s for {} s, and {:.0f} while calm; {} not made",
                          static_cast<double>(report.whole.calls) / plan.seconds, plan.seconds,
                          report.calm_calls_per_second, findings.shed_calls));
  for (const BurstNote& burst : findings.bursts) {
    row("Burst", fmt::format("{:.1f} MB in {}; {} ranks did not finish", megabytes(burst.bytes),
                             to_text(burst.length), burst.unfinished_ranks));
  }
  for (const PlannedFault& planned : report.script.faults) {
    const bool stopped_instead =
        planned.fault.kind == FaultKind::kPowerLoss && !timeline.drops_packets;
    row("Fault", fmt::format("{}, on {} ranks{}", to_string(planned.fault), planned.ranks.size(),
                             planned.outside   ? ", applied from outside"
                             : stopped_instead ? ", with no packets dropped"
                                               : ""));
  }
  row("Calm",
      fmt::format("median {}; {}", to_text(report.calm.latency(0.5)), stall_line(report.calm)));
  row("Calm cores", to_text(report.calm_cores));
  if (!report.script.faults.empty()) {
    row("After faults", stall_line(report.struck));
    row("Requests",
        fmt::format("peak {:.0f}/s, calm {:.0f}/s{}", report.peak_requests_per_second,
                    report.calm_requests_per_second,
                    times(report.peak_requests_per_second, report.calm_requests_per_second)));
  }
  if (report.whole.errors > 0) {
    row("Failed", fmt::format("{:.2f}% of reads, {:.2f}% of writes",
                              100 * report.failed_reads_share, 100 * report.failed_writes_share));
  }
  row("p99", p99_line(report));
  row("Repair", repair_line(report));
  row("Copies", copies_line(report));
  row("Suspended", fmt::format("{} healthy ranks, in {} views", report.healthy_suspensions,
                               timeline.views.empty() ? 0 : timeline.views.back().epoch.value));
  if (!timeline.later_views.empty()) {
    const ViewNote& last = timeline.later_views.back();
    row("After load",
        fmt::format("{} more views; the last, at {}, has {} ranges short and {} ranks suspended",
                    timeline.later_views.size(), to_text(last.at), last.short_ranges,
                    last.suspended));
  }
  row("Close", report.closing() ? "took " + to_text(*report.closing()) : "never returned");
  if (plan.sample > 1) {
    row("Sample", fmt::format("one key in {} recorded; {} of the {} other writes audited",
                              plan.sample, findings.audited_writes, findings.unrecorded_writes));
  }
  text += to_text(report.weak_spots);
  if (plan.costs) add_costs(timeline.costs, row);
  for (const std::string& trouble :
       std::span(timeline.troubles).first(std::min<size_t>(timeline.troubles.size(), 5))) {
    row("TROUBLE", fmt::format("{:?}", trouble));
  }
  return fmt::format("{}\n{}\n{}\n{}{}", text, to_text(report.stages), phase_table(report),
                     to_text(report.verdict), criteria_table(report));
}

void to_json(Json& json, const Report& report) {
  const Timeline& timeline = report.timeline;
  json = report.verdict;
  json["ok"] = report.ok();
  json["troubles"] = timeline.troubles;
  json["plan"] = Json::parse(timeline.plan);
  json["copies"] = report.script.copies;
  json["drops_packets"] = timeline.drops_packets;
  json["opening_ms"] = milliseconds(timeline.opening);
  json["loading_ms"] = milliseconds(timeline.loading);
  json["held_bytes"] = timeline.held_bytes;
  json["calls_per_second"] = static_cast<double>(report.whole.calls) / report.plan.seconds;
  json["calm_calls_per_second"] = report.calm_calls_per_second;
  json["audited_bytes"] = timeline.findings.audited_bytes;
  for (const auto& [is_met, text] : report.criteria()) {
    json["criteria"].push_back({{"met", is_met}, {"text", text}});
  }
  for (const BurstNote& burst : timeline.findings.bursts) {
    json["bursts"].push_back({{"bytes", burst.bytes},
                              {"length_ms", milliseconds(burst.length)},
                              {"unfinished_ranks", burst.unfinished_ranks}});
  }
  json["shed_calls"] = timeline.findings.shed_calls;
  json["keys_to_audit"] = report.plan.audited_keys();
  json["unrecorded_writes"] = timeline.findings.unrecorded_writes;
  json["unrecorded_writes_audited"] = timeline.findings.audited_writes;
  json["slowest_unstarved_ms"] = milliseconds(report.whole.slowest_unstarved);
  json["fault_stall_ms"] = milliseconds(report.struck.stall);
  json["small_stall_ms"] = milliseconds(report.struck.small_stall);
  json["calm_stall_ms"] = milliseconds(report.calm.stall);
  json["calm_p50_ms"] = milliseconds(report.calm.latency(0.5));
  json["calm_p99_ms"] = milliseconds(p99(report.calm));
  json["repair_p99_ms"] = milliseconds(p99(report.repair));
  json["settled_repair_p99_ms"] = milliseconds(p99(report.settled_repair));
  json["whole_p99_ms"] = milliseconds(p99(report.whole));
  json["calm_requests_per_second"] = report.calm_requests_per_second;
  json["peak_requests_per_second"] = report.peak_requests_per_second;
  json["repair_bytes"] = report.whole.repair_bytes;
  json["lost_bytes"] = timeline.lost_bytes;
  json["missed_bytes"] = report.missed_bytes;
  json["full_copies_ms"] = report.full_copies ? Json(milliseconds(*report.full_copies)) : Json();
  json["fewest_copies"] = report.fewest_copies;
  json["failed_reads_share"] = report.failed_reads_share;
  json["failed_writes_share"] = report.failed_writes_share;
  json["healthy_suspensions"] = report.healthy_suspensions;
  json["closing_ms"] = report.closing() ? Json(milliseconds(*report.closing())) : Json();
  for (const Phase& phase : report.phases) {
    json["phases"].push_back({{"event", phase.event},
                              {"at_ms", milliseconds(phase.begin)},
                              {"stall_ms", milliseconds(phase.load.stall)},
                              {"small_stall_ms", milliseconds(phase.load.small_stall)},
                              {"p50_ms", milliseconds(phase.load.latency(0.5))},
                              {"p99_ms", milliseconds(p99(phase.load))},
                              {"errors", phase.load.errors},
                              {"small_errors", phase.load.small_errors},
                              {"views", phase.views},
                              {"healthy_suspensions", phase.healthy_suspensions}});
  }
  json["stages"] = report.stages;
  json["calm_cores"] = report.calm_cores;
  if (report.plan.costs) json["costs"] = costs_json(timeline.costs);
  json["events"] = Json::object();
  for (const auto& [name, count] : timeline.events) json["events"][name] = count;
  json["weak_spots"] = report.weak_spots;
  json["views"] = views_json(timeline.views);
  json["later_views"] = views_json(timeline.later_views);
  json["tick_ms"] = milliseconds(report.plan.tick());
  json["ticks"] = Json::array();
  for (const Tick& tick : timeline.ticks) {
    json["ticks"].push_back({{"calls", tick.calls},
                             {"errors", tick.errors},
                             {"stall_ms", milliseconds(tick.stall)},
                             {"small_stall_ms", milliseconds(tick.small_stall)},
                             {"p99_ms", milliseconds(p99(tick))},
                             {"requests", tick.requests_sent},
                             {"repair_bytes", tick.repair_bytes}});
  }
}

}  // namespace holdfast::harness
