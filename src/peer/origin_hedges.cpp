// The small calls that the origin sends again for being late, long before it takes them for lost.
#include "membership/view/rosters.h"
#include "peer/origin.h"

namespace holdfast::core {
namespace {

constexpr uint8_t kMostHedges = 10;

}  // namespace

Rank Origin::leader_for(const Pending& pending) const {
  const View& view = *context_.view;
  const uint32_t ballot = std::max(ballot_in(pending.range), deputies_.ballot_in(pending.range));
  const std::optional<Member> deputy =
      ballot > 0 && pending.is_small_call() && pending.detours == 0
          ? view.leader({pending.range, pending.generation, ballot})
          : std::nullopt;
  return (deputy ? deputy : view.primary(pending.range))->rank;
}

// The range's other calls need no hedges of their own, for which a batch would lack the budget.
void Origin::note_leader(const Pending& pending, const Reply& reply) {
  if (!pending.is_small_call() || pending.is_walking() ||
      !deputies_.note(pending.range, reply.path.deputy)) {
    return;
  }
  std::vector<uint64_t> stuck;
  for (const auto& [number, other] : sent_) {
    if (&other != &pending && other.range == pending.range && other.state == State::kOut &&
        !other.is_cancelled && other.is_small_call() && other.target != leader_for(other)) {
      stuck.push_back(number);
    }
  }
  std::ranges::sort(stuck);
  for (const uint64_t number : stuck) queue_again(number, sent_.at(number));
}

void Origin::watch_for_lateness(uint64_t number, Pending& pending) {
  pending.late_at = kNever;
  if (goes_to_rank(pending.call.op) || pending.is_lasting_wait() ||
      !context_.view->range(pending.range).roster.exists()) {
    return;
  }
  if (!pending.is_small_call()) {
    pending.late_at = hedges_.watch_for(number, kHeartbeatPeriod);
  } else {
    pending.late_at = hedges_.watch(number, pending.hedges, pending.is_heavy());
  }
}

Origin::Pending* Origin::find_watched(uint64_t number, Time late_at) {
  for (auto* calls : {&sent_, &unsent_}) {
    const auto found = calls->find(number);
    if (found != calls->end()) return found->second.late_at == late_at ? &found->second : nullptr;
  }
  return nullptr;
}

// No deputy will serve the call, so the detector must not be patient with its primary.
void Origin::report_silent_primary(uint64_t number, Pending& pending) {
  const Member primary = context_.view->range(pending.range).holders.front();
  if (pending.state != State::kOut || primary == context_.self) return;
  const Duration wait = context_.on_stalled_by(primary, pending.sent) - context_.now;
  const Duration waited = context_.now - pending.sent;
  // A small call may get its hedge from the next answers' credit.
  pending.late_at = hedges_.watch_for(
      number, pending.is_small_call() ? waited / 2 + milliseconds(1) : std::max(wait, waited / 4));
}

void Origin::on_late(uint64_t number, Pending& pending) {
  if (!context_.view->has_ballots(pending.range) || context_.now >= give_up_at(pending)) return;
  if (!pending.is_small_call()) return report_silent_primary(number, pending);
  if (pending.state == State::kQueued) {
    const CallGate::Demand demand = demand_of(number, pending);
    if (unsent_.size() > kMostPassingWindow || gate_.is_asked_to_rest(demand) ||
        !hedges_.are_rare() || !hedges_.take(0))
      return;
    context_.count("call_passed_its_window");
    gate_.withdraw(demand);
    return on_admitted(number, {});
  }
  if (pending.state != State::kOut || pending.is_cancelled) return;
  // A hop may hold it back to protect a node, and a heavy call's hedge costs many packets. So where
  // many calls wait, these are left to the detector.
  const bool is_costly = pending.was_held || pending.is_heavy();
  const size_t bytes =
      pending.is_heavy() ? std::max<size_t>(pending.call.value.size(), pending.permit.credit) : 0;
  if (pending.hedges == kMostHedges || (is_costly && !(hedges_.are_rare() && unsent_.empty())) ||
      !hedges_.take(bytes)) {
    context_.count("hedge_over_budget");
    return report_silent_primary(number, pending);
  }
  context_.count("call_hedged");
  if (hedges_.are_rare()) gate_.abandon(pending.permit);
  const Hedges::Way way =
      hedges_.way_after({pending.hedge_target.value_or(pending.target), pending.first_hop},
                        pending.range, ++pending.hedges == 1);
  pending.hedge_target = way.target;
  if (pending.is_walking()) {
    context_.count("walk_given_up");
    if (hedges_.are_rare()) walk_policy_.on_walk_failed(pending.range);
    retry_by(pending, pending.sent + backstop(pending));
  }
  pending.way = Way::kToPrimary;
  Request request = request_for(number, pending);
  request.hedge = Hedge::kToFollower;
  request.target = way.target;
  way.target == context_.self.rank ? own.push_back(std::move(request))
                                   : context_.send(way.first_hop, std::move(request));
  watch_for_lateness(number, pending);
}

Time Origin::hedge_late_calls() {
  while (const auto first = hedges_.first()) {
    const auto [late_at, number] = *first;
    Pending* pending = find_watched(number, late_at);
    if (pending != nullptr && context_.now < late_at) return late_at;
    hedges_.forget_first();
    if (pending != nullptr) on_late(number, *pending);
  }
  return kNever;
}

void Origin::on_hedge_taken(uint64_t number, Pending& pending) {
  if (pending.late_at != kNever) pending.late_at = hedges_.watch_taken(number, pending.hedges);
}

// A call that was waiting at the last leader.
void Origin::on_moved(uint64_t number, Pending& pending) {
  if (pending.state == State::kStreaming && pending.is_transfer) {
    uploads_.on_primary_changed(pending.upload);
  } else if (pending.state == State::kOut && !pending.is_cancelled) {
    queue_again(number, pending);
  }
}

}  // namespace holdfast::core
