#include "testing/harness/chaos/report/report.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "testing/harness/checker/timeliness.h"

namespace holdfast::harness {

using namespace std::chrono_literals;

namespace {

bool fails_over(std::span<const ViewNote> views, Duration begin, Duration end) {
  for (auto view = views.begin(); view != views.end() && view->at < end; ++view) {
    const bool lasts = view + 1 == views.end() || view[1].at >= begin;
    if (view->unavailable_ranges > 0 && lasts) return true;
    if (!view->newly_suspended.empty() && view->at >= begin) return true;
  }
  return false;
}

// The bytes that the victims missed: each key's last write while they were away, once for each
// victim that held the key at launch.
uint64_t count_missed(const History& history, const Incident& absence, const core::View& view) {
  std::map<KeyIndex, const Record*> last_writes;
  for (const Record& record : history.records) {
    const Response& response = record.response;
    if (!core::is_write(record.request.op) || record.request.op == core::Op::kSettle ||
        response.status != core::Status::kOk || response.end < absence.begin ||
        response.end >= absence.end) {
      continue;
    }
    const Record*& last = last_writes[record.key];
    if (last == nullptr || last->response.version < response.version) last = &record;
  }
  uint64_t bytes = 0;
  for (const auto& [index, write] : last_writes) {
    const std::string& key = history.key(index);
    for (const core::Member holder : view.range(view.layout().range_of(key)).holders) {
      if (std::ranges::binary_search(absence.victims,
                                     core::Rank{view.numbering().in_program(holder.rank)})) {
        bytes += key.size() + write->request.value.size;
      }
    }
  }
  return bytes;
}

// Takes writes to be spread evenly, which holds only if the victims were sent many blocks.
uint64_t estimate_missed(const Incident& absence, const Report& report) {
  uint64_t written = 0;
  Time begin(report.timeline.start);
  for (const Tick& tick : report.timeline.ticks) {
    if (absence.begin <= begin && begin < absence.end) written += tick.written_bytes;
    begin += report.plan.tick();
  }
  return written * report.script.copies * absence.victims.size() / report.plan.shape.ranks();
}

}  // namespace

Report::Report(const History& history, Timeline merged)
    : timeline(std::move(merged)), plan(plan_from_json_text(timeline.plan)), script(plan) {
  list_phases();
  stages = time_stages(timeline, plan, script);
  weak_spots = find_weak_spots(timeline, plan, script);
  measure_load();
  measure_absences(history);
  measure_failures(history);
  measure_views();
  judge(history);
  judge_fragments();
}

std::optional<Duration> Report::closing() const {
  if (timeline.closed == Duration{}) return std::nullopt;
  return timeline.closed - timeline.audited;
}

void Report::list_phases() {
  std::map<Duration, std::vector<std::string>> events{{Duration{}, {"the load starts"}}};
  for (const PlannedFault& planned : script.faults) {
    const Fault& fault = planned.fault;
    events[fault.at].push_back(to_string(fault));
    if (!planned.is_for_good())
      events[fault.at + fault.length].push_back(to_string(fault) + " ends");
  }
  for (size_t burst = 0; burst < plan.bursts.size(); ++burst) {
    events[plan.burst_time(burst)].emplace_back("a burst");
  }
  for (const auto& [begin, names] : events) {
    phases.push_back({fmt::format("{}", fmt::join(names, ", ")), begin});
  }
}

Phase& Report::phase_at(Duration time) {
  return *std::prev(
      std::ranges::upper_bound(phases, std::max(time, Duration{}), {}, &Phase::begin));
}

void Report::measure_load() {
  const Duration step = plan.tick();
  const Duration calm_end = phases.size() > 1 ? phases[1].begin : plan.length();
  const Duration first_fault = script.faults.empty() ? plan.length() : script.faults[0].fault.at;
  const int64_t window = std::max<int64_t>(1s / step, 1);
  const auto per_second = [&](uint64_t count, int64_t ticks) {
    return static_cast<double>(count) / milliseconds(step * ticks) * 1e3;
  };
  calm_cores = cores_between(timeline, 1s, calm_end);
  int64_t calm_ticks = 0;
  uint64_t recent_requests = 0;
  for (int64_t index = 0; index < std::ssize(timeline.ticks); ++index) {
    const Tick& tick = timeline.ticks[index];
    const Time begin(step * index);
    whole.merge(tick);
    phase_at(step * (index + 1) - 1us).load.merge(tick);
    if (tick.repair_bytes > 0) repair.merge(tick);
    if (tick.repair_bytes > 0 && !fails_over(timeline.views, step * index, step * (index + 1))) {
      settled_repair.merge(tick);
    }
    recent_requests += tick.requests_sent;
    if (index >= window) recent_requests -= timeline.ticks[index - window].requests_sent;
    if (begin + step > Time(first_fault)) {
      struck.merge(tick);
      peak_requests_per_second =
          std::max(peak_requests_per_second, per_second(recent_requests, window));
    } else if (begin >= Time(1s) && begin + step <= Time(calm_end)) {
      calm.merge(tick);
      calm_requests_per_second = per_second(calm.requests_sent, ++calm_ticks);
      calm_calls_per_second = per_second(calm.calls, calm_ticks);
    }
  }
}

void Report::measure_absences(const History& history) {
  for (const PlannedFault& planned : script.faults) {
    const Incident absence = planned.incident(Time(timeline.start));
    if (planned.loses_memory() || absence.victims.empty()) continue;
    missed_bytes += plan.sample == 1 ? count_missed(history, absence, *script.view)
                                     : estimate_missed(absence, *this);
  }
}

void Report::measure_failures(const History& history) {
  const auto failed_share = [&](bool of_writes) {
    double calls = 0;
    double failed = 0;
    for (const Record& record : history.records) {
      const Request& request = record.request;
      if (!record.returned() || request.audit || request.op == core::Op::kSettle ||
          request.begin < Time(timeline.start) || core::is_write(request.op) != of_writes) {
        continue;
      }
      ++calls;
      failed += is_error(record.response.status) ? 1 : 0;
    }
    return failed / std::max(calls, 1.0);
  };
  failed_reads_share = failed_share(false);
  failed_writes_share = failed_share(true);
}

void Report::measure_views() {
  std::vector<Incident> incidents;
  for (const PlannedFault& planned : script.faults) {
    // Nobody should be suspended when the whole job freezes, so its ranks count as healthy.
    if (planned.nodes.size() < plan.shape.nodes) incidents.push_back(planned.incident({}));
  }
  const IncidentIndex incident_index(incidents, Limits{}.grace);
  const Duration last_fault = script.faults.empty() ? Duration{} : script.faults.back().fault.at;
  fewest_copies = timeline.views.empty() ? 0 : script.copies;
  core::Epoch epoch;
  for (const ViewNote& view : timeline.views) {
    fewest_copies = std::min(fewest_copies, view.fewest_copies);
    if (view.short_ranges > 0) {
      full_copies.reset();
    } else if (!full_copies) {
      full_copies = std::max(view.at - last_fault, Duration{});
    }
    const auto healthy = std::ranges::count_if(view.newly_suspended, [&](core::Rank rank) {
      return incident_index.is_healthy(rank, Time(view.at), Time(view.at));
    });
    healthy_suspensions += healthy;
    Phase& phase = phase_at(view.at);
    phase.healthy_suspensions += healthy;
    phase.views += view.epoch.value - std::exchange(epoch, view.epoch).value;
  }
  // Views say nothing of fragments.
  const std::vector<Tick>& ticks = timeline.ticks;
  const auto has_unsafe_blocks = [](const Tick& tick) { return tick.unsafe_blocks > 0; };
  const auto last = std::find_if(ticks.rbegin(), ticks.rend(), has_unsafe_blocks);
  if (!full_copies || last == ticks.rend()) return;
  full_copies = std::max<Duration>(*full_copies, (ticks.rend() - last) * plan.tick() - last_fault);
  if (last == ticks.rbegin()) full_copies.reset();
}

// The history may hold only a sample of the keys; the workers measured and audited all of them.
void Report::judge(const History& history) {
  Limits limits;
  if (plan.beyond_promises) limits.recovery = Duration::max();
  if (timeline.nodes.size() < plan.shape.nodes) {
    timeline.troubles.push_back(fmt::format(
        "the files of {} nodes are missing; without their writes, right answers may look wrong",
        plan.shape.nodes - timeline.nodes.size()));
  }
  verdict = check(history, limits);
  const Findings& findings = timeline.findings;
  for (const auto& [flaw, key, explanation] : findings.violations)
    verdict.report(flaw, key, explanation);
  verdict.audited = findings.audited_keys;
  verdict.healthy_errors = std::max(verdict.healthy_errors, whole.errors);
  verdict.slowest_call = std::max(verdict.slowest_call, whole.slowest);
  verdict.stall = std::max(verdict.stall, whole.stall);
  if (verdict.slowest_call > limits.call && verdict.kept(4)) {
    verdict.report(Flaw::kOverdue, "", "a call outside the sample took " + to_text(whole.slowest));
  }
  if (verdict.stall > limits.recovery && verdict.kept(5)) {
    verdict.report(Flaw::kUnusable, "",
                   "a key outside the sample stalled for " + to_text(whole.stall));
  }
  if (timeline.costs.race_winners > 1) {
    verdict.report(
        Flaw::kTwiceWon, "",
        fmt::format("{} ranks won the race before the load", timeline.costs.race_winners));
  }
  if (findings.audited_keys < plan.audited_keys() && !plan.beyond_promises) {
    verdict.report(Flaw::kUnusable, "",
                   fmt::format("the audit could read only {} of {} keys", findings.audited_keys,
                               plan.audited_keys()));
  }
}

// No fault of a run damages memory, so a keeper that disowns a row has dropped it wrongly.
void Report::judge_fragments() {
  if (plan.beyond_promises) return;
  for (const auto& [name, count] : timeline.events) {
    if (name != "confirmed_fragment_renounced" || count == 0) continue;
    verdict.report(Flaw::kThin, "",
                   fmt::format("keepers disowned {} fragments that they had confirmed", count));
  }
  // Repair waits a minute for silent keepers, so a run that ends sooner may find blocks short.
  constexpr Duration kTimeForRepair = std::chrono::seconds(90);
  const bool has_had_time = std::ranges::all_of(script.faults, [&](const PlannedFault& planned) {
    return planned.fault.at + planned.fault.length + kTimeForRepair <= plan.length();
  });
  const uint64_t blocks = timeline.ticks.empty() ? 0 : timeline.ticks.back().unsafe_blocks;
  if (blocks > 0 && (has_had_time || plan.is_acceptance)) {
    verdict.report(Flaw::kThin, "",
                   fmt::format("{} blocks were outside the odds at the end", blocks));
  }
}

}  // namespace holdfast::harness
