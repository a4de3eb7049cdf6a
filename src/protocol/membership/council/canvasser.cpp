#include "protocol/membership/council/canvasser.h"

#include "protocol/flow/timing.h"

namespace holdfast::core {
namespace {

// Votes go on as soon as all are in. One that is missing holds the others up for this long.
constexpr Duration kWaitForStragglers = milliseconds(20);

}  // namespace

void send_to_voter(const Context& context, Member voter, MembershipMessage&& ask) {
  if (context.self.incarnation.value > 0) {
    context.send(voter, Heartbeat{context.view->state(context.self.rank).address});
  }
  context.send(voter, std::move(ask));
  // A recovery needs every vote just when dials to the dead have used up the budget.
  context.host.expedite(voter);
}

void Canvasser::on_canvass(Canvass&& canvass) {
  if (canvass.ballot < tally_.ballot)
    return context_.send(canvass.ballot.proposer, Outbid{tally_.ballot});
  report();
  context_.count("canvassed");
  tally_ = {canvass.ballot, canvass.accept.has_value()};
  awaited_ = std::move(canvass.voters);
  std::erase_if(awaited_, [&](Rank rank) { return rank.value >= context_.layout().size(); });
  const Prepare prepare{canvass.ballot};
  for (const Rank voter : awaited_) {
    send_to_voter(context_, context_.view->member(voter),
                  canvass.accept ? MembershipMessage(*canvass.accept) : MembershipMessage(prepare));
  }
  if (std::ranges::count(awaited_, context_.self.rank) == 0) return;
  on_vote(context_.self.rank,
          canvass.accept ? acceptor_.answer(*canvass.accept) : acceptor_.answer(prepare));
}

void Canvasser::on_vote(Rank from, const MembershipMessage& vote) {
  const auto voter = std::ranges::find(awaited_, from);
  if (voter == awaited_.end()) return;
  if (const auto* outbid = std::get_if<Outbid>(&vote)) {
    if (outbid->by <= tally_.ballot) return;
    awaited_.clear();
    return context_.send(tally_.ballot.proposer, *outbid);
  }
  const auto* promise = std::get_if<Promise>(&vote);
  const Ballot& ballot = promise != nullptr ? promise->ballot : std::get<Accepted>(vote).ballot;
  if (ballot != tally_.ballot || tally_.accepted != (promise == nullptr)) return;
  awaited_.erase(voter);
  const auto same = [&](const PromiseOf& each) {
    return each.promise.accepted == promise->accepted;
  };
  if (promise != nullptr && promise->accepted.round > 0 &&
      std::ranges::none_of(tally_.promises, same)) {
    tally_.promises.push_back({from, *promise});
  } else {
    tally_.voters.push_back(from);
  }
  due_ = std::min(due_, context_.now + (awaited_.empty() ? Duration::zero() : kWaitForStragglers));
}

void Canvasser::report() {
  if (std::exchange(due_, kNever) == kNever) return;
  const Member proposer = tally_.ballot.proposer;
  context_.send(proposer, std::exchange(tally_, Tally{tally_.ballot, tally_.accepted}));
}

void Canvasser::on_view() {
  tally_ = {};
  awaited_.clear();
  due_ = kNever;
}

Time Canvasser::tick() {
  if (context_.now >= due_) report();
  return due_;
}

}  // namespace holdfast::core
