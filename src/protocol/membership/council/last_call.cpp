#include "protocol/membership/council/last_call.h"

#include "protocol/flow/timing.h"
#include "protocol/membership/view/seating.h"
#include "protocol/membership/view/thin_ranks.h"

namespace holdfast::core {
namespace {

constexpr Duration kCallRound = seconds(1);
constexpr Duration kTimeToAnswer = 2 * kCallRound;
constexpr size_t kMostCalledInRound = 128;

bool is_expected(const RankState& state, Epoch recent) {
  return std::max(state.since, state.awaited_in) >= recent;
}

}  // namespace

std::vector<Member> LastCall::absent(Epoch recent) const {
  const View& view = *context_.view;
  std::vector<Member> absent;
  for (const Rank rank : view.suspended()) {
    const Member who = view.member(rank);
    const RankState& state = view.state(rank);
    // An operator who stops the job wants no drained rank back.
    const bool may_restart =
        state.claimant != 0 || (state.drained && !state.finished && !view.servers_stop());
    if ((may_restart && is_expected(state, recent)) ||
        !(state.finished || view.is_gone(who) || context_.has_exited(who))) {
      absent.push_back(who);
    }
  }
  return absent;
}

void LastCall::note_deaths() {
  const View& view = *context_.view;
  strays_due_ = kNever;
  if (!view.numbering().has_thin_ranks()) return;
  for (const Rank rank : view.suspended()) {
    if (view.state(rank).since <= last_death_in_ || !view.is_dead(view.member(rank))) continue;
    last_death_in_ = view.state(rank).since;
    strays_claimed_by_ = context_.awake() + kTimeToClaimStrays;
  }
}

// The thin ranks of a node count as dead with its storers, but may have been spared.
bool LastCall::awaits_strays() {
  if (context_.awake() >= strays_claimed_by_ || !has_stranded_thin_ranks(*context_.view))
    return false;
  strays_due_ = context_.now + (strays_claimed_by_ - context_.awake());
  return true;
}

bool LastCall::may_close(Epoch recent) {
  const View& view = *context_.view;
  note_deaths();
  const Time round_ends = std::exchange(due_, kNever);
  for (Rank rank; rank.value < view.layout().size(); rank = rank.next()) {
    if (view.is_up(rank) && !view.state(rank).finished) return false;
  }
  if (working_thin_ranks(view) > 0 || expects_thin_rank_back(view, recent) || awaits_strays())
    return false;
  const std::vector<Member> awaited = absent(recent);
  if (awaited.empty()) return true;

  if (round_ends == kNever) {
    called_ = 0;
    begin_round(awaited);
  } else if (context_.now >= round_ends) {
    judge_round();
    begin_round(awaited);
  } else {
    due_ = round_ends;
  }
  return context_.awake() >= not_before_ && std::ranges::none_of(awaited, [&](Member who) {
           return is_expected(view.state(who.rank), recent);
         });
}

// Without a majority the council could have let nobody return, so the wait begins again.
void LastCall::judge_round() {
  if (silent_seats_.size() + majority_of(seats_) <= seats_) return;
  context_.count("last_call_without_majority");
  not_before_ = context_.awake() + kExpectedBack;
}

void LastCall::begin_round(const std::vector<Member>& absent) {
  const Probe probe{stamp_of(context_.now)};
  if (called_ < absent.size())
    not_before_ = std::max(not_before_, context_.awake() + kTimeToAnswer);
  for (size_t count = std::min(absent.size(), kMostCalledInRound); count > 0; --count) {
    context_.send(absent[called_++ % absent.size()], Probe(probe));
  }
  silent_seats_ = context_.view->council();
  seats_ = silent_seats_.size();
  std::erase(silent_seats_, context_.self);
  for (const Member seat : silent_seats_) context_.send(seat, Probe(probe));
  round_began_ = context_.now;
  due_ = context_.now + kCallRound;
}

void LastCall::on_probe_answer(Member from, Time sent, bool finished) {
  if (due_ == kNever) return;
  if (sent >= round_began_) std::erase(silent_seats_, from);
  const View& view = *context_.view;
  if (finished || !view.is_current(from) || view.state(from.rank).finished) return;
  context_.count("absent_rank_answered");
  not_before_ = context_.awake() + kExpectedBack;
}

}  // namespace holdfast::core
