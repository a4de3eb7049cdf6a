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

// A store that stays down for longer is no excuse, or the job would wait until its time limit.
constexpr core::Duration kLongestOutage = std::chrono::seconds(300);

// Such a node comes back or is lost. A rank that has ended for good says nothing of its node.
bool is_cut_off_from_store(const Slot& slot, const Evidence& evidence) {
  return std::ranges::any_of(slot.ranks, [&](uint32_t rank) {
    return evidence.store.silent.contains(rank) &&
           !evidence.exit_codes.contains({false, rank, slot.moves});
  });
}

// Of the member's worst node. One is sound, or kAnswering, if it reports and its rank is heard.
NodeHealth health_of_member(const Roster& roster, uint32_t member, const Evidence& evidence) {
  NodeHealth worst = NodeHealth::kAnswering;
  for (const Slot& slot : roster.slots_of(member)) {
    const auto found = evidence.nodes.find(slot.node);
    const NodeHealth health = found != evidence.nodes.end() ? found->second : NodeHealth::kUnsure;
    if (health >= NodeHealth::kQuiet || is_cut_off_from_store(slot, evidence))
      return NodeHealth::kQuiet;
    worst = std::min(worst, health);
  }
  return worst;
}

// Time counts against a member only while its nodes are sound and the store serves.
bool can_be_judged(const Roster& roster, uint32_t member, const Evidence& evidence) {
  const StoreNews& store = evidence.store;
  return store.is_running && !store.is_unreachable && !store.is_loading &&
         (evidence.members.contains(member) || !evidence.may_delay_steps) &&
         !evidence.held_back.contains(member) &&
         !evidence.exit_codes.contains({true, member, roster.members[member].attempt}) &&
         health_of_member(roster, member, evidence) == NodeHealth::kAnswering;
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
  return fmt::format("member {} {}; giving it up, after {} failures from {}", member, fault,
                     run.failures, run.step ? fmt::format("step {}", *run.step) : "its start");
}

}  // namespace

void follow_progress(Roster& roster, uint32_t member, const Evidence& evidence) {
  MemberRun& run = roster.members[member];
  const MemberNews news = news_of(member, evidence);
  if (evidence.members.contains(member)) run.attached = run.attempt;
  if (news.step > run.step) run.outage_rounds = 0;
  if (news.step) run.step = news.step;
  if (run.step > run.failed_step) run.failures = 0;
  if (news.has_progressed || run.progressed == core::Duration{}) run.progressed = evidence.now;
  if (news.has_progressed || news.is_excused()) {
    run.idle_rounds = 0;
  } else if (evidence.hung_after > core::Duration{} && can_be_judged(roster, member, evidence)) {
    ++run.idle_rounds;
  }
}

bool awaits_recovery(Roster& roster, uint32_t member, const Evidence& evidence) {
  MemberRun& run = roster.members[member];
  const bool is_outage = evidence.store.is_unreachable && !evidence.store.has_lost_keys;
  const bool awaits = health_of_member(roster, member, evidence) == NodeHealth::kQuiet ||
                      (is_outage && ++run.outage_rounds * evidence.period <= kLongestOutage);
  run.is_excused |= awaits;
  return awaits;
}

std::string fail_member(Roster& roster, uint32_t member, uint32_t code) {
  if (MemberRun& run = roster.members[member]; run.is_excused) {
    run.restart();
    return fmt::format(
        "member {} ended with code {} while its node or the store did not answer; restarting it",
        member, code);
  }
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
    const auto node = evidence.nodes.find(roster.head_of(member));
    if (run.must_be_killed && !evidence.exit_codes.contains(killer_of(member, run.attempt)) &&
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
  return fmt::format("ending the {} {}, which {} only waited for {} since a member was given up{}",
                     left.size() == 1 ? "member" : "members", fmt::join(left, ", "),
                     left.size() == 1 ? "has" : "have", in_seconds(evidence.hung_after),
                     awaited.empty() ? "" : ", longest for " + shown(awaited.front().key));
}

}  // namespace holdfast::tools
