#include "command/batch/member_rules.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "command/system/shown.h"

namespace holdfast::tools {
namespace {

MemberNews news_of(uint32_t member, const Evidence& evidence) {
  const auto news = evidence.members.find(member);
  return news != evidence.members.end() ? news->second : MemberNews{};
}

// Time counts against a member only while its nodes report and the store serves.
bool can_be_judged(const Roster& roster, uint32_t member, const Evidence& evidence) {
  const StoreNews& store = evidence.store;
  const auto answers = [&](const Slot& slot) {
    const auto health = evidence.nodes.find(slot.node);
    return health != evidence.nodes.end() && health->second == NodeHealth::kAnswering;
  };
  return store.is_running && !store.is_unreachable && !store.is_loading &&
         (evidence.members.contains(member) || !evidence.may_delay_steps) &&
         !evidence.held_back.contains(member) &&
         !evidence.exit_codes.contains({true, member, roster.members[member].attempt}) &&
         std::ranges::all_of(roster.slots_of(member), answers);
}

bool is_too_long(uint32_t rounds, const Evidence& evidence) {
  return evidence.hung_after > core::Duration{} && rounds * evidence.period > evidence.hung_after;
}

std::string in_seconds(core::Duration time) {
  return fmt::format("{:g} s", std::chrono::duration<double>(time).count());
}

std::string restart_or_give_up(Roster& roster, uint32_t member, uint32_t code,
                               std::string_view fault) {
  MemberRun& run = roster.members[member];
  run.failed_step = std::max(run.failed_step, run.step);
  if (run.failures++ < kMostMemberFailures) {
    run.restart();
    return fmt::format("member {} {}; restarting it", member, fault);
  }
  run.exit_code = code;
  roster.has_failing_member = true;
  return fmt::format("member {} {}; giving it up, after {} failures from {}", member, fault,
                     run.failures, run.step ? fmt::format("step {}", *run.step) : "its start");
}

}  // namespace

void follow_progress(Roster& roster, uint32_t member, const Evidence& evidence) {
  MemberRun& run = roster.members[member];
  const MemberNews news = news_of(member, evidence);
  if (evidence.members.contains(member)) run.attached = run.attempt;
  if (news.step) run.step = news.step;
  if (run.step > run.failed_step) run.failures = 0;
  if (news.has_progressed || run.progressed == core::Duration{}) run.progressed = evidence.now;
  if (news.has_progressed || news.is_excused()) {
    run.idle_rounds = 0;
  } else if (evidence.hung_after > core::Duration{} && can_be_judged(roster, member, evidence)) {
    ++run.idle_rounds;
  }
}

std::string fail_member(Roster& roster, uint32_t member, uint32_t code) {
  return restart_or_give_up(roster, member, code, fmt::format("failed with code {}", code));
}

std::optional<std::string> fail_if_hung(Roster& roster, uint32_t member, const Evidence& evidence) {
  MemberRun& run = roster.members[member];
  if (!is_too_long(run.idle_rounds, evidence)) return std::nullopt;
  std::string fault = "is hung, as it has made no progress for " + in_seconds(evidence.hung_after);
  if (const MemberNews news = news_of(member, evidence); !news.stopped.empty()) {
    fault += fmt::format(", and its {} does not run", news.stopped);
  } else if (!news.behind.empty()) {
    fault += ", and its " + news.behind;
  } else if (!evidence.members.contains(member)) {
    fault += ", and has not attached";
  }
  std::string line = restart_or_give_up(roster, member, kCodeOfHungMember, fault);
  run.must_be_killed = run.exit_code.has_value();
  return line;
}

bool have_members_ended(const Roster& roster, const Evidence& evidence) {
  for (uint32_t member = 0; member < roster.members.size(); ++member) {
    const MemberRun& run = roster.members[member];
    if (!run.exit_code) return false;
    const auto node = evidence.nodes.find(roster.slots_of(member).front().node);
    if (run.must_be_killed && !evidence.exit_codes.contains({true, member, run.attempt + 1}) &&
        node != evidence.nodes.end() && node->second < NodeHealth::kQuiet) {
      return false;
    }
  }
  return true;
}

std::optional<std::string> end_vain_waits(Roster& roster, const Evidence& evidence) {
  std::vector<uint32_t> left;
  std::vector<core::AwaitedKey> awaited;
  bool is_any_given_up = false;
  bool is_at_rest = true;
  bool do_all_wait = true;
  for (uint32_t member = 0; member < roster.members.size(); ++member) {
    const std::optional<uint32_t> code = roster.members[member].exit_code;
    is_any_given_up |= code.value_or(0) != 0;
    if (code) continue;
    const MemberNews news = news_of(member, evidence);
    left.push_back(member);
    is_at_rest &= !news.has_progressed && evidence.members.contains(member);
    do_all_wait &= news.is_excused() && can_be_judged(roster, member, evidence);
    for (const core::AwaitedKey& key : news.awaited) add_awaited(awaited, key);
  }
  if (!is_any_given_up || !is_at_rest || left.empty()) roster.vain_rounds = 0;
  if (!is_any_given_up || !is_at_rest || left.empty() || !do_all_wait ||
      !is_too_long(++roster.vain_rounds, evidence)) {
    return std::nullopt;
  }
  for (const uint32_t member : left) {
    roster.members[member].exit_code = 1;
    roster.members[member].must_be_killed = true;
  }
  roster.has_failing_member = true;  // So their work is saved, whatever became of the first.
  return fmt::format("ending the {} {}, which {} only waited for {} since a member was given up{}",
                     left.size() == 1 ? "member" : "members", fmt::join(left, ", "),
                     left.size() == 1 ? "has" : "have", in_seconds(evidence.hung_after),
                     awaited.empty() ? "" : ", longest for " + shown(awaited.front().key));
}

}  // namespace holdfast::tools
