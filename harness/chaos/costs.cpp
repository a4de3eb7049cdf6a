#include "harness/chaos/costs.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "harness/checker/checker.h"

namespace holdfast::harness {
namespace {

using Json = nlohmann::ordered_json;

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

}  // namespace

double Usage::per_second(uint64_t count) const {
  return length > Duration{} ? static_cast<double>(count) / milliseconds(length) * 1e3 : 0;
}

void UsageSummary::merge(const UsageSummary& other) {
  total.length += other.total.length;
  total.processor += other.total.processor;
  total.messages += other.total.messages;
  total.bytes += other.total.bytes;
  most_messages = std::ranges::max(other.most_messages, most_messages, {}, [](const Usage& each) {
    return each.per_second(each.messages);
  });
  most_processor = std::ranges::max(other.most_processor, most_processor, {}, &Usage::core_share);
}

void Costs::merge(const Costs& other) {
  last_launch = std::max(last_launch, other.last_launch);
  last_opening = std::max(last_opening, other.last_opening);
  opening_bytes = std::max(opening_bytes, other.opening_bytes);
  bytes_beyond_data = std::max(bytes_beyond_data, other.bytes_beyond_data);
  sockets = std::max(sockets, other.sockets);
  idle.merge(other.idle);
  calm.merge(other.calm);
  struck.resize(std::max(struck.size(), other.struck.size()));
  for (size_t index = 0; index < other.struck.size(); ++index) {
    struck[index].merge(other.struck[index]);
  }
  race = std::max(race, other.race);
  race_winners += other.race_winners;
  race_losers += other.race_losers;
}

std::vector<std::pair<std::string, std::string>> to_rows(const Costs& costs) {
  std::vector<std::pair<std::string, std::string>> rows = {
      {"Start-up", to_text(costs.last_opening - costs.last_launch) + " after the last launch"},
      {"Memory", fmt::format("{:.1f} MB to open, at most {:.1f} MB beyond data; {} sockets",
                             static_cast<double>(costs.opening_bytes) / 1e6,
                             static_cast<double>(costs.bytes_beyond_data) / 1e6, costs.sockets)},
      {"Race", fmt::format("{} won and {} lost, the last after {}", costs.race_winners,
                           costs.race_losers, to_text(costs.race))},
      {"Idle rank", summary_text(costs.idle)},
      {"Calm rank", summary_text(costs.calm)}};
  for (size_t index = 0; index < costs.struck.size(); ++index) {
    rows.emplace_back(fmt::format("In fault {}", index + 1), summary_text(costs.struck[index]));
  }
  return rows;
}

void to_json(Json& json, const Costs& costs) {
  json = {{"start_up_ms", milliseconds(costs.last_opening - costs.last_launch)},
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
}

}  // namespace holdfast::harness
