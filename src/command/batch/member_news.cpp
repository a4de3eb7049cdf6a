#include "command/batch/member_news.h"

#include <fmt/format.h>

#include "client/policy/ensemble_report.h"

namespace holdfast::tools {
namespace {

using core::HealthReport;
using core::MemberState;

constexpr size_t kKeysInReport = 10;

double in_tenths(core::Duration time) {
  return static_cast<double>(std::max(time, {}) / std::chrono::milliseconds(100)) / 10;
}

HealthReport or_null(const auto& figure) { return figure ? HealthReport(*figure) : HealthReport(); }

MemberState state_of(const Roster& roster, uint32_t member, const Evidence& evidence) {
  const MemberRun& run = roster.members[member];
  if (run.exit_code) return *run.exit_code == 0 ? MemberState::kDone : MemberState::kGivenUp;
  const auto code = evidence.exit_codes.find({true, member, run.attempt});
  const bool has_ended = code != evidence.exit_codes.end();
  const bool is_down =
      has_ended ? code->second != 0 : run.attempt > 0 && run.attached != run.attempt;
  return is_down || std::ranges::any_of(roster.slots_of(member), &Slot::is_lost)
             ? MemberState::kRestarting
             : MemberState::kRunning;
}

HealthReport longest_awaited(const std::map<uint32_t, MemberNews>& waiting) {
  struct Waiters {
    core::Duration longest{};
    std::vector<uint32_t> members;
  };
  std::map<std::string, Waiters> by_key;
  for (const auto& [member, news] : waiting) {
    for (const core::AwaitedKey& awaited : news.awaited) {
      Waiters& waiters = by_key[awaited.key];
      waiters.longest = std::max(waiters.longest, awaited.for_time);
      waiters.members.push_back(member);
    }
  }
  std::vector<std::pair<std::string, Waiters>> keys(by_key.begin(), by_key.end());
  std::ranges::stable_sort(keys, std::greater(),
                           [](const auto& key) { return key.second.longest; });
  keys.resize(std::min(keys.size(), kKeysInReport));
  HealthReport rows = HealthReport::array();
  for (const auto& [key, waiters] : keys) {
    HealthReport& row = rows.emplace_back();
    core::set_bytes(row, "key", key);
    row["seconds"] = in_tenths(waiters.longest);
    row["members"] = waiters.members;
  }
  return rows;
}

// A process that sits in a broadcast looks like one that is stuck, but for the checkpoints: if all
// that wait have stored their parts of a step that is not whole, they cannot be what holds it up.
std::string process_behind(const std::vector<std::pair<std::string, ProcessSigns>>& processes,
                           std::optional<int64_t> whole_step) {
  std::optional<core::SavePoint> least;  // Of those that wait.
  for (const auto& [node, signs] : processes) {
    if (!signs.is_waiting) continue;
    if (!signs.point || (least && least->series != signs.point->series)) return {};
    if (!least || signs.point->stored < least->stored) least = signs.point;
  }
  if (!least || least->stored <= whole_step) return {};
  for (const auto& [node, signs] : processes) {
    if (signs.point && signs.point->series == least->series && signs.point->begun < least->stored) {
      return fmt::format("process {} on {} has not reached step {}", signs.process, node,
                         least->stored);
    }
  }
  return {};
}

}  // namespace

std::map<uint32_t, MemberNews> MemberReader::end_round() {
  for (const auto& [member, processes] : std::exchange(processes_, {})) {
    news_[member].behind = process_behind(processes, news_[member].step);
  }
  return std::exchange(news_, {});
}

void MemberReader::read(const Roster& roster, const std::string& node, const NodeReport& report) {
  for (const MemberSigns& signs : report.members) {
    if (signs.member >= roster.members.size() ||
        signs.attempt != roster.members[signs.member].attempt) {
      continue;
    }
    MemberSigns last = std::exchange(last_[{node, signs.member}], signs);
    if (last.attempt != signs.attempt) last = {};
    MemberNews& news = news_[signs.member];
    news.has_progressed |= signs.progress != last.progress;
    news.has_waited |= signs.waits != last.waits;
    news.step = std::max(news.step, signs.step);
    if (signs.stopped_process) {
      news.stopped = fmt::format("process {} on {}", *signs.stopped_process, node);
    }
    for (const core::AwaitedKey& key : signs.awaited) add_awaited(news.awaited, key);
    for (const ProcessSigns& each : signs.processes)
      processes_[signs.member].emplace_back(node, each);
  }
}

HealthReport ensemble_report(const Orders& orders, const Roster& roster, const Evidence& evidence) {
  HealthReport rows = HealthReport::array();
  std::map<uint32_t, MemberNews> running;
  for (uint32_t member = 0; member < roster.members.size(); ++member) {
    const MemberRun& run = roster.members[member];
    const MemberState state = state_of(roster, member, evidence);
    const auto heard = evidence.members.find(member);
    MemberNews news;
    if (state == MemberState::kRunning && heard != evidence.members.end()) {
      news = running[member] = heard->second;
    }
    std::vector<std::string> nodes;
    for (const Slot& slot : roster.slots_of(member)) nodes.push_back(slot.node);
    const bool is_new = run.progressed == core::Duration{};
    const core::Duration age = is_new ? core::Duration{} : evidence.now - run.progressed;
    const MemberPlace place = orders.place_of(member);
    rows.push_back({{"member", member},
                    {"program", place.program},
                    {"number", place.number},
                    {"state", core::kMemberStateNames[static_cast<size_t>(state)]},
                    {"step", or_null(run.step)},
                    {"age_seconds", in_tenths(age)},
                    {"restarts", run.attempt},
                    {"failures", run.failures},
                    {"waiting", news.is_excused()},
                    {"stopped", news.stopped.empty() ? HealthReport() : HealthReport(news.stopped)},
                    {"exit_code", or_null(run.exit_code)},
                    {"nodes", nodes}});
  }
  return {{"launch", roster.launch},
          {"timestamp_seconds", evidence.now / std::chrono::seconds(1)},
          {"members", std::move(rows)},
          {"awaited", longest_awaited(running)}};
}

}  // namespace holdfast::tools
