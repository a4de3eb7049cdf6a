#include "testing/harness/chaos/report/weak_spots.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

namespace holdfast::harness {
namespace {

constexpr Duration kBeforeSuspension = std::chrono::seconds(3);
constexpr Duration kNotablePut = std::chrono::seconds(2);
constexpr size_t kMostCallLines = 5;
constexpr size_t kMostSuspensionLines = 20;

std::vector<CallOnMachines> place_calls(const std::vector<LongCall>& calls,
                                        const Timeline& timeline, const Plan& plan,
                                        const core::View& view) {
  std::vector<CallOnMachines> placed;
  for (const LongCall& call : calls) {
    const Duration end = call.end - timeline.start;
    const core::Member holder = view.range(view.layout().range_of(call.key)).holders.front();
    const core::Rank primary{view.numbering().in_program(holder.rank)};
    const auto health_of = [&](core::Rank rank) {
      return health_between(timeline, plan.shape.node_of(rank),
                            end - call.took - MachineGauge::kInterval,
                            end + MachineGauge::kInterval);
    };
    placed.push_back({call, end - call.took, primary, health_of(call.rank), health_of(primary)});
  }
  return placed;
}

void place_suspensions(const ViewNote& view, const Timeline& timeline, const Plan& plan,
                       std::vector<SuspensionOnMachine>& suspensions) {
  std::map<uint32_t, SuspensionOnMachine> by_machine;
  for (const core::Rank rank : view.newly_suspended) {
    const MachineHealth health =
        health_between(timeline, plan.shape.node_of(rank), view.at - kBeforeSuspension, view.at);
    SuspensionOnMachine& suspension = by_machine[health.first_node];
    suspension = {view.at, suspension.ranks + 1, health};
  }
  for (const auto& [machine, suspension] : by_machine) suspensions.push_back(suspension);
}

std::string health_text(const MachineHealth& health) {
  return fmt::format("the machine of node {} ({})", health.first_node,
                     health.speed > 0 ? fmt::format("{:.0f}% stolen, speed {:.2f}",
                                                    100 * health.stolen_share, health.speed)
                                      : "no reading");
}

std::string call_lines(std::string_view name, std::span<const CallOnMachines> calls,
                       Duration least) {
  std::string text;
  for (const CallOnMachines& each : calls.first(std::min(calls.size(), kMostCallLines))) {
    const LongCall& call = each.call;
    if (call.took < least) break;
    text +=
        fmt::format("{:<13} {} at {:.1f} s: {} of {:?} ended {}; rank {} on {}; primary {} on {}\n",
                    name, to_text(call.took), milliseconds(each.begin) / 1e3, name_of(call.op),
                    call.key, name_of(call.status), call.rank.value, health_text(each.of_caller),
                    each.primary.value, health_text(each.of_primary));
  }
  return text;
}

nlohmann::ordered_json health_json(const MachineHealth& health) {
  return {{"first_node", health.first_node},
          {"stolen_share", health.stolen_share},
          {"speed", health.speed}};
}

nlohmann::ordered_json placed_calls_json(const std::vector<CallOnMachines>& calls) {
  auto json = nlohmann::ordered_json::array();
  for (const auto& [call, begin, primary, of_caller, of_primary] : calls) {
    json.push_back({{"at_ms", milliseconds(begin)},
                    {"took_ms", milliseconds(call.took)},
                    {"op", name_of(call.op)},
                    {"key", call.key},
                    {"status", name_of(call.status)},
                    {"rank", call.rank.value},
                    {"machine", health_json(of_caller)},
                    {"primary", primary.value},
                    {"primarys_machine", health_json(of_primary)}});
  }
  return json;
}

}  // namespace

WeakSpots find_weak_spots(const Timeline& timeline, const Plan& plan, const Script& script) {
  WeakSpots spots{place_calls(timeline.findings.late_calls, timeline, plan, *script.view),
                  place_calls(timeline.findings.long_puts, timeline, plan, *script.view)};
  for (const auto* views : {&timeline.views, &timeline.later_views}) {
    for (const ViewNote& view : *views) place_suspensions(view, timeline, plan, spots.suspensions);
  }
  return spots;
}

std::string to_text(const WeakSpots& spots) {
  std::string text = call_lines("Late call", spots.late_calls, {}) +
                     call_lines("Long put", spots.long_puts, kNotablePut);
  const size_t shown = std::min(spots.suspensions.size(), kMostSuspensionLines);
  for (const auto& [at, ranks, health] : std::span(spots.suspensions).first(shown)) {
    text += fmt::format("{:<13} {} ranks at {:.1f} s, on {}\n", "Suspension", ranks,
                        milliseconds(at) / 1e3, health_text(health));
  }
  if (shown < spots.suspensions.size()) {
    text += fmt::format("{:<13} {} more, which --json lists\n", "Suspension",
                        spots.suspensions.size() - shown);
  }
  return text;
}

void to_json(nlohmann::ordered_json& json, const WeakSpots& spots) {
  json = {{"late_calls", placed_calls_json(spots.late_calls)},
          {"long_puts", placed_calls_json(spots.long_puts)},
          {"suspensions", nlohmann::ordered_json::array()}};
  for (const auto& [at, ranks, health] : spots.suspensions) {
    json["suspensions"].push_back(
        {{"at_ms", milliseconds(at)}, {"ranks", ranks}, {"machine", health_json(health)}});
  }
}

}  // namespace holdfast::harness
