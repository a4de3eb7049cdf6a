#include "command/status/ensemble_forms.h"

#include <fmt/ranges.h>

#include "client/policy/ensemble_report.h"
#include "command/status/exposition.h"
#include "command/status/report_words.h"

namespace holdfast::tools {
namespace {

using core::HealthReport;
using core::MemberState;

constexpr size_t kKeysInSummary = 3;
constexpr size_t kWaitersInSummary = 5;
constexpr int64_t kSecondsUntilStale = 30;

size_t count_in_state(const HealthReport& ensemble, std::string_view state) {
  return std::ranges::count_if(ensemble.at("members"),
                               [&](const HealthReport& row) { return row.at("state") == state; });
}

int urgency_of(const HealthReport& member) {
  const MemberState state = core::state_of_member(member);
  if (state == MemberState::kDone) return 0;
  if (state != MemberState::kRunning || !member.at("stopped").is_null()) return 3;
  return member.at("waiting") == true ? 1 : 2;
}

std::string condition_of(const HealthReport& member) {
  std::string text = member.at("state");
  if (member.at("waiting") == true) text += ", waiting";
  if (const HealthReport& stopped = member.at("stopped"); !stopped.is_null()) {
    text += ", STOPPED: " + stopped.get<std::string>();
  }
  return text;
}

std::string awaited_line(const HealthReport& key) {
  std::vector<uint32_t> members = key.at("members");
  const size_t more = members.size() - std::min(members.size(), kWaitersInSummary);
  members.resize(members.size() - more);
  return fmt::format("{} for {:.0f} s, by member{} {}{}\n", shown(key_in(key)),
                     key.at("seconds").get<double>(), members.size() > 1 ? "s" : "",
                     fmt::join(members, ", "), more > 0 ? fmt::format(" and {} more", more) : "");
}

}  // namespace

bool has_given_member_up(const HealthReport& ensemble) {
  return count_in_state(ensemble, "given up") > 0;
}

std::string ensemble_summary(const HealthReport& ensemble) {
  std::vector<std::string> counts;
  counts.reserve(core::kMemberStateNames.size());
  for (const char* state : core::kMemberStateNames) {
    counts.push_back(fmt::format("{} {}", count_in_state(ensemble, state), state));
  }
  const int64_t age = seconds_since_1970() - ensemble.at("timestamp_seconds").get<int64_t>();
  std::string text = fmt::format("members   {}{}\n", fmt::join(counts, ", "),
                                 age > kSecondsUntilStale ? fmt::format("; {} s ago", age) : "");
  const HealthReport& keys = ensemble.at("awaited");
  for (size_t place = 0; place < std::min(keys.size(), kKeysInSummary); ++place) {
    text += fmt::format("{:<10}{}", place == 0 ? "awaited" : "", awaited_line(keys[place]));
  }
  return text;
}

std::string member_table(const HealthReport& ensemble, size_t most) {
  std::vector<const HealthReport*> members;
  for (const HealthReport& member : ensemble.at("members")) members.push_back(&member);
  std::ranges::stable_sort(members, std::greater(), [](const HealthReport* member) {
    return std::tuple(urgency_of(*member), member->at("failures").get<uint32_t>(),
                      member->at("age_seconds").get<double>());
  });
  std::string text;
  const auto row = [&](const auto&... cells) {
    text += fmt::format("{:>6} {:>7} {:>6} {:>10} {:>7} {:>8} {:>8}  {}\n", cells...);
  };
  row("member", "program", "number", "step", "age s", "restarts", "failures", "state");
  for (size_t place = 0; place < std::min(most, members.size()); ++place) {
    const HealthReport& member = *members[place];
    const auto of = [&](const char* name) {
      return member.at(name).is_null() ? "-" : member.at(name).dump();
    };
    row(of("member"), of("program"), of("number"), of("step"),
        std::llround(member.at("age_seconds").get<double>()), of("restarts"), of("failures"),
        condition_of(member));
  }
  if (most < members.size()) text += fmt::format("and {} more members\n", members.size() - most);
  return text;
}

std::string ensemble_metrics(const HealthReport& ensemble) {
  Exposition out;
  out.family("members", "gauge", "Members of the ensemble in each state");
  for (const char* state : core::kMemberStateNames) {
    out.sample(fmt::format("state=\"{}\"", state), count_in_state(ensemble, state));
  }
  const auto labels_of = [](const HealthReport& member) {
    return fmt::format(R"(member="{}",program="{}")", member.at("member").dump(),
                       member.at("program").dump());
  };
  out.family("member_state", "gauge", "1 for the member's state");
  for (const HealthReport& member : ensemble.at("members")) {
    out.sample(fmt::format("{},state={}", labels_of(member), member.at("state").dump()), 1);
  }
  using Gauge = std::pair<const char*, const char*>;
  for (const auto& [field, help] : {
           Gauge{"step", "The member's newest whole checkpoint"},
           Gauge{"age_seconds", "Time since its last progress"},
           Gauge{"restarts", "How often it has been restarted"},
           Gauge{"failures", "How often it has failed since it last saved a higher step"},
           Gauge{"waiting", "1 if it waits in the store"},
       }) {
    out.family(fmt::format("member_{}", field), "gauge", help);
    for (const HealthReport& member : ensemble.at("members")) {
      if (!member.at(field).is_null()) out.sample(labels_of(member), member.at(field));
    }
  }
  out.family("awaited_key_seconds", "gauge", "How long members have waited for a key");
  for (const HealthReport& key : ensemble.at("awaited")) {
    out.sample(metric_label("key", key_in(key)), key.at("seconds"));
  }
  out.family("members_timestamp_seconds", "gauge", "When `launch` last reported on its members");
  out.sample("", ensemble.at("timestamp_seconds"));
  return out.text;
}

}  // namespace holdfast::tools
