// The small calls that the origin sends again for being late, long before it takes them for lost.
#include "protocol/membership/view/rosters.h"
#include "protocol/peer/origin.h"

namespace holdfast::core {
namespace {

constexpr uint8_t kMostHedges = 10;
// A hedge carries its value past the windows, over two more links.
constexpr size_t kMostHedgedBytes = size_t{4} << 10;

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

// The range's other calls need no hedges of their own, of which only a few can be out.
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

// Nothing goes round for this call, so the detector must not be patient with those that it awaits.
void Origin::report_stall(uint64_t number, Pending& pending) {
  const View& view = *context_.view;
  const Member primary = view.range(pending.range).holders.front();
  if (pending.state != State::kOut || primary == context_.self) return;
  Time due = kNever;
  if (pending.first_hop != context_.self.rank && pending.first_hop != primary.rank) {
    due = context_.on_stalled_by(view.member(pending.first_hop), pending.sent);
  }
  if (can_bench(view, pending.range)) due = context_.on_stalled_by(primary, pending.sent);
  if (due == kNever) return;
  const Duration waited = context_.now - pending.sent;
  // A small call may yet get its hedge.
  pending.late_at =
      hedges_.watch_for(number, pending.is_small_call() ? waited / 2 + milliseconds(1)
                                                        : std::max(due - context_.now, waited / 4));
}

// A window that one pause has closed must not hold a rank's only calls.
void Origin::pass_window(uint64_t number, Pending& pending) {
  const CallGate::Demand demand = demand_of(number, pending);
  if (unsent_.size() > kMostPassingWindow || gate_.is_asked_to_rest(demand) ||
      !hedges_.are_rare() || pending.call.op == Op::kSettle) {
    return;
  }
  context_.count("call_passed_its_window");
  pending.passed_after = context_.call_patience.limit();
  gate_.withdraw(demand);
  on_admitted(number, {});
}

bool Origin::suits_hedge(const Pending& pending) {
  // A hop may hold it back to protect a node, and a heavy call's hedge costs many packets.
  const bool is_costly = pending.was_held || pending.is_heavy();
  return pending.hedges < kMostHedges && pending.call.value.size() <= kMostHedgedBytes &&
         can_bench(*context_.view, pending.range) && !gate_.is_cut_off() &&
         !context_.meets_queues() && (!is_costly || (hedges_.are_rare() && unsent_.empty()));
}

void Origin::on_late(uint64_t number, Pending& pending) {
  if (!context_.view->has_ballots(pending.range) || context_.now >= give_up_at(pending)) return;
  if (!pending.is_small_call()) return report_stall(number, pending);
  if (pending.state == State::kQueued) return pass_window(number, pending);
  if (pending.state != State::kOut || pending.is_cancelled) return;
  if (!suits_hedge(pending) || !hedges_.take(number)) {
    context_.count("hedge_withheld");
    return report_stall(number, pending);
  }
  const Hedges::Way way =
      hedges_.way_after({pending.hedge_target.value_or(pending.target), pending.first_hop},
                        pending.range, ++pending.hedges == 1);
  pending.hedge_target = way.target;
  context_.count("call_hedged");
  if (pending.is_walking()) {
    context_.count("walk_given_up");
    pending.has_walked = true;
    retry_by(pending, pending.sent + backstop(pending));
  }
  pending.way = Way::kToPrimary;
  Request request = request_for(number, pending);
  request.hedge = Hedge::kToFollower;
  request.path.is_hedge = true;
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

void Origin::time_answer(const Pending& pending, const Reply& reply) {
  if (!pending.is_small_call() || pending.is_lasting_wait()) return;
  const Duration took = context_.now - pending.sent;
  const bool is_prompt = took < context_.call_patience.limit();
  if (reply.path.is_hedge && pending.hedges > 0) {
    context_.count("hedge_helped");
    hedges_.on_overtaken(reply.path.number, pending.sent);
    if (pending.has_walked) walk_policy_.on_walk_failed(pending.range);
  } else {
    hedges_.note_time(took + pending.passed_after);
    if (!is_prompt) return;
  }
  hedges_.on_prompt_answer();
  while (const std::optional<uint64_t> number = hedges_.take_deferred()) {
    const auto next = sent_.find(*number);
    if (next == sent_.end() || &next->second == &pending || next->second.hedges > 0) continue;
    next->second.late_at = hedges_.watch_for(*number, {});
    return;
  }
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
