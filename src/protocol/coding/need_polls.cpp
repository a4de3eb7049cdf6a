#include "protocol/coding/need_polls.h"

namespace holdfast::core {
namespace {

constexpr Duration kNeedPollPeriod = milliseconds(200);
constexpr Duration kUnwantedPollLife = seconds(3);

}  // namespace

bool NeedPolls::is_valid(Member keeper, Epoch since) const {
  const View& view = *parts_.context.view;
  if (!view.is_current(keeper) || since.era != view.epoch().era) return false;
  if (keeper == parts_.context.self) return view.is_leaving(keeper.rank);
  return !view.is_up(keeper) && view.state(keeper.rank).since <= since;
}

// A keeper that is leaving takes no more fragments, so only the ranges that it has matter.
std::vector<RangeId> NeedPolls::ranges_to_ask(Member keeper) const {
  const View& view = *parts_.context.view;
  std::vector<RangeId> ranges;
  for (const Rank rank : view.layout().crew_of({keeper.rank.value})) {
    const RangeId range{rank.value};
    if (!view.is_lost(range) && (keeper != parts_.context.self || keeper_.has_any_of(range))) {
      ranges.push_back(range);
    }
  }
  return ranges;
}

KeeperNeed NeedPolls::need_for(Member keeper) {
  const Context& context = parts_.context;
  const View& view = *context.view;
  if (!view.codes_blocks() || view.is_gone(keeper)) return KeeperNeed::kNone;
  if (!is_valid(keeper, view.epoch())) return KeeperNeed::kUnknown;
  const auto [entry, is_new] = polls_.try_emplace(keeper);
  Poll& poll = entry->second;
  if (is_new || !is_valid(keeper, poll.since)) {
    poll = {.since = view.epoch(), .ask_at = context.now};
    parts_.has_news = true;
  }
  poll.wanted_until = keeper == context.self ? kNever : context.now + kUnwantedPollLife;
  KeeperNeed most = KeeperNeed::kNone;
  for (const RangeId range : ranges_to_ask(keeper)) {
    most = std::max(most, poll.answers.try_emplace(range, KeeperNeed::kUnknown).first->second);
  }
  return most;
}

bool NeedPolls::is_vital(NodeId node) {
  const Context& context = parts_.context;
  const View& view = *context.view;
  if (!view.codes_blocks()) return false;
  bool is_needed = false;
  for (const Rank rank : view.layout().ranks_of(node)) {
    const auto [entry, is_new] = dispute_polls_.try_emplace(view.member(rank));
    Poll& poll = entry->second;
    if (is_new || poll.since != view.epoch()) {
      poll = {.since = view.epoch(), .ask_at = context.now};
      for (const RangeId range : ranges_to_ask(entry->first)) {
        poll.answers[range] = KeeperNeed::kUnknown;
      }
      parts_.has_news = true;
    }
    poll.wanted_until = context.now + kUnwantedPollLife;
    is_needed = is_needed || std::ranges::any_of(poll.answers, [](const auto& each) {
                  return each.second == KeeperNeed::kForReads;
                });
  }
  return is_needed;
}

// No head that is ordered later counts on the keeper, so a range that needs none of its fragments
// is not asked again.
void NeedPolls::on(const NeedAnswer& answer) {
  auto& polls = answer.query.is_for_dispute ? dispute_polls_ : polls_;
  const auto poll = polls.find(answer.query.keeper);
  if (poll == polls.end() || poll->second.since != answer.query.since) return;
  poll->second.rounds = 0;
  const auto known = poll->second.answers.find(answer.query.term.range);
  if (known != poll->second.answers.end() && known->second != KeeperNeed::kNone) {
    known->second = answer.need;
  }
}

Time NeedPolls::ask(std::map<Member, Poll>& polls, bool is_for_dispute) {
  const Context& context = parts_.context;
  const View& view = *context.view;
  std::erase_if(polls, [&](const auto& each) {
    const auto& [keeper, poll] = each;
    return context.now >= poll.wanted_until ||
           !(is_for_dispute ? poll.since == view.epoch() : is_valid(keeper, poll.since));
  });
  Time next = kNever;
  for (auto& [keeper, poll] : polls) {
    if (context.now >= poll.ask_at) {
      // Any late probe begins a dispute's poll, and in a queue all probes are late.
      poll.ask_at = is_for_dispute ? context.background_turn_at() : context.now;
    }
    if (context.now >= poll.ask_at) {
      poll.ask_at = context.now + doubled(kNeedPollPeriod, poll.rounds++, kResendBackstop);
      for (const auto& [range, need] : poll.answers) {
        const std::optional<Member> primary = view.primary(range);
        const bool is_open =
            is_for_dispute ? need == KeeperNeed::kUnknown : need != KeeperNeed::kNone;
        if (!is_open || !primary) continue;
        const Term term{range, view.range(range).generation};
        parts_.send(*primary, NeedQuery{term, keeper, poll.since, std::nullopt, is_for_dispute});
      }
    }
    next = std::min(next, poll.ask_at);
  }
  return next;
}

Time NeedPolls::tick() {
  const Time next = ask(polls_, /*is_for_dispute=*/false);
  return std::min(next, ask(dispute_polls_, /*is_for_dispute=*/true));
}

}  // namespace holdfast::core
