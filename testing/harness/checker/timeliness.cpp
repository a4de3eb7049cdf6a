#include "testing/harness/checker/timeliness.h"

#include <fmt/format.h>

#include <algorithm>

namespace holdfast::harness {
namespace {

using core::Op;

// If nobody asks for a key for this long after a failure, it is not known to have stayed unusable.
constexpr Duration kAttention = std::chrono::seconds(1);

// Its length and its first call. `calls` are sorted by their ends.
std::pair<Duration, const Record*> longest_outage(std::span<const Record* const> calls) {
  std::pair<Duration, const Record*> longest;
  const Record* first_failure = nullptr;
  Time last_failure_end;
  for (const Record* call : calls) {
    const bool continues = first_failure != nullptr &&
                           first_failure->request.begin < call->request.begin &&
                           call->request.begin - kAttention <= last_failure_end;
    const Record* first = continues ? first_failure : call;
    const Duration length = call->response.end - first->request.begin;
    if (length > longest.first) longest = {length, first};
    first_failure = is_error(call->response.status) ? first : nullptr;
    last_failure_end = call->response.end;
  }
  return longest;
}

}  // namespace

IncidentIndex::IncidentIndex(std::span<const Incident> incidents, Duration grace) : grace_(grace) {
  for (const Incident& incident : incidents) {
    for (const core::Rank rank : incident.victims) incidents_[rank].push_back(&incident);
  }
  for (auto& [rank, own] : incidents_) std::ranges::sort(own, {}, &Incident::begin);
}

std::span<const Incident* const> IncidentIndex::incidents_of(core::Rank rank) const {
  const auto found = incidents_.find(rank);
  if (found == incidents_.end()) return {};
  return found->second;
}

bool IncidentIndex::is_healthy(core::Rank rank, Time begin, Time end) const {
  return std::ranges::none_of(
      incidents_of(rank), [&](const Incident* incident) { return touches(*incident, begin, end); });
}

bool IncidentIndex::may_have_stopped(core::Rank rank, Time begin, Time end) const {
  return std::ranges::any_of(incidents_of(rank), [&](const Incident* incident) {
    return incident->stopped && touches(*incident, begin, end);
  });
}

Duration IncidentIndex::time_running(core::Rank rank, Time begin, Time end) const {
  Duration running{};
  for (const Incident* incident : incidents_of(rank)) {
    if (!incident->stopped || incident->end <= begin || incident->begin >= end) continue;
    running += std::max(incident->begin - begin, Duration{});
    begin = std::min(incident->end, end);
  }
  return running + (end - begin);
}

void check_deadlines(const History& history, const IncidentIndex& incident_index,
                     const Limits& limits, Verdict& verdict) {
  // A call that never returned was under way for as long as its process went on making others.
  absl::flat_hash_map<core::Member, Time> last_call;
  for (const Record& call : history.records) {
    Time& last = last_call[call.request.client];
    last = std::max(last, call.request.begin);
  }
  for (const Record& call : history.records) {
    const auto& [key, request, response] = call;
    const Time end = call.returned() ? response.end : last_call[request.client];
    const Duration took = incident_index.time_running(request.client.rank, request.begin, end);
    if (request.op != Op::kWait) verdict.slowest_call = std::max(verdict.slowest_call, took);
    if (took - limits.call > request.timeout) {
      verdict.report(Flaw::kOverdue, history.key(key),
                     fmt::format("{} took {}", describe(call), to_text(took)));
    }
  }
}

void check_stalls(const std::string& key, std::span<const Record> calls,
                  const IncidentIndex& incident_index, const Limits& limits, Verdict& verdict) {
  std::vector<const Record*> healthy;
  for (const Record& call : calls) {
    if (call.returned() && incident_index.is_healthy(call.request.client.rank, call.request.begin,
                                                     call.response.end)) {
      verdict.healthy_errors += is_error(call.response.status) ? 1 : 0;
      if (call.request.op != Op::kWait) healthy.push_back(&call);
    }
  }
  std::ranges::sort(healthy, {}, [](const Record* call) { return call->response.end; });

  const auto [longest, culprit] = longest_outage(healthy);
  const auto audit = std::find_if(healthy.rbegin(), healthy.rend(),
                                  [](const Record* call) { return call->request.audit; });
  verdict.stall = std::max(verdict.stall, longest);
  if (longest > limits.recovery) {
    verdict.report(Flaw::kUnusable, key,
                   fmt::format("unusable for {} from {}", to_text(longest), describe(*culprit)));
  } else if (audit != healthy.rend() && is_error((*audit)->response.status) &&
             limits.recovery != Duration::max()) {
    verdict.report(Flaw::kUnusable, key, "still unusable at the audit: " + describe(**audit));
  }
}

}  // namespace holdfast::harness
