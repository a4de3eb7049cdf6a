// When the origin sends a call again, and when it gives up.
#include "protocol/peer/origin.h"

#include "base/shrink.h"

namespace holdfast::core {
namespace {

// What a starved process takes to end a call and hand it over.
constexpr Duration kEndingTime = std::chrono::microseconds(12);
// Calls that were never sent end this much before those that were, which the margin must cover too.
constexpr Duration kMarginHold = 2 * kWayBack;
// Each look at the timers visits every call that has been sent.
constexpr Duration kTimerGrain = milliseconds(2);

}  // namespace

Duration Origin::backstop(const Pending& pending) const {
  if (pending.is_held()) {
    // Many waits fall due together, as each look at the timers visits them all.
    const Duration hold = pending.hold * kWaitHold;
    return hold - context_.now.time_since_epoch() % (hold / 8);
  }
  // A block may really take so long, and its receiver watches over it.
  if (pending.is_block()) {
    return std::clamp(give_up_at(pending) - context_.now, kResendBackstop,
                      kSilentBackstops * kResendBackstop);
  }
  return doubled(context_.backstop(), pending.detours, 2 * kResendBackstop);
}

Time Origin::give_up_at(const Pending& pending) const {
  const Op op = pending.call.op;
  // The margin is there to keep the promised bound, which a call with retry_for does not have.
  if (pending.deadline == kNever || op == Op::kWait || goes_to_rank(op) ||
      is_patient(pending.call.retry_for) || pending.is_transfer) {
    return pending.deadline;
  }
  return pending.deadline - (pending.has_grace() ? margin_ : std::max(margin_, Duration{}));
}

void Origin::retry_by(Pending& pending, Time time) {
  pending.retry_at = std::min(pending.retry_at, time);
  due_at_ = std::min(due_at_, time);
}

void Origin::note_setback(Pending& pending) {
  if (pending.state == State::kQueued) return;
  gate_.abandon(pending.permit);
  pending.had_setback = true;
  retry_by(pending, context_.now + doubled(kSetbackPause, pending.detours / 2, kResendBackstop));
}

// On an open link TCP is already sending again. A repeat by another way mends a cut link, which is
// rare; where many calls are slow it only adds to the queue that delays them.
bool Origin::defers_repeat(Pending& pending) {
  const Time at_last = pending.sent + kSilentBackstops * kResendBackstop;
  if (pending.had_setback || context_.now >= at_last) return false;
  // While nothing is answered, the window lets only a trickle through.
  if (gate_.is_cut_off() || repeats_.take()) return false;
  context_.count("repeat_deferred");
  pending.retry_at = kNever;
  retry_by(pending, at_last);
  return true;
}

// A hop has carried a large answer. Each new call would try the link first and hold the window,
// until TCP has given the link up. Silence alone is no sign, as a full link is silent by any hop.
void Origin::doubt_silent_link(const Pending& pending) const {
  const Member target = context_.view->member(pending.target);
  if (!doubts_link_to_target(pending) || pending.first_hop == target.rank ||
      router_.next_hop(target.rank) != target.rank || context_.path_to(target.rank) == 0 ||
      !context_.view->is_up(target) || context_.congestion.is_heavy(context_.now)) {
    return;
  }
  Detours::Link& link = context_.detours.note(target, context_.now);
  if (context_.now >= link.check_at && !std::exchange(link.is_wanted, true))
    context_.detours.wanted.push_back(target);
}

void Origin::queue_again(uint64_t number, Pending& pending) {
  gate_.abandon(pending.permit);
  if (pending.is_cancelled) {
    start_over(number);
  } else if (goes_to_rank(pending.call.op) || saves_unserved(pending) || pending.is_transfer) {
    context_.count("call_sent_again");
    send(number, pending);
  } else if (pending.is_lasting_wait() && pending.watch != Watch::kAtGate) {
    await_check(number, pending);
  } else {
    enqueue_again(number, pending);
  }
}

void Origin::enqueue_again(uint64_t number, Pending& pending) {
  pending.state = State::kQueued;
  pending.retry_at = kNever;
  CallGate::Demand demand = demand_of(number, pending);
  demand.must_try = true;  // A write that is left alone ends as unknown.
  demand.was_refused = pending.had_setback && pending.detours == 1;
  gate_.enqueue(demand);
  if (!pending.had_setback) watch_for_lateness(number, pending);
}

// A range with no holder cancels the writes that need a key which it lacks. Only a view or a put
// of that key can change that, so they are repeated after a view, and otherwise seldom.
void Origin::on_cancelled(uint64_t number, Pending& pending) {
  const bool would_fail_again =
      pending.was_below_floor || context_.view->range(pending.range).holders.empty();
  if (pending.state != State::kOut || !would_fail_again) return start_over(number);
  pending.is_cancelled = true;
  pending.retry_at = kNever;
  retry_by(pending, context_.now + kResendBackstop);
}

// The write keeps its age, and so its place in the line. A guest's write has its number from the
// guest, which repeats it.
void Origin::start_over(uint64_t number) {
  if (sent_.at(number).call.author) return finish(number, {Status::kUnavailable});
  context_.count("write_started_over");
  Pending pending = std::move(sent_.extract(number).mapped());
  if (pending.state == State::kQueued) gate_.withdraw(demand_of(number, pending));
  open_writes_.erase({pending.range, number});
  pending.attempts = 0;
  pending.is_cancelled = false;
  pending.has_left.reset();
  pending.transfer = 0;
  pending.state = pending.upload != 0 ? State::kUploading : State::kQueued;
  const uint64_t next = draw_number();
  note_number(next, pending);
  pending.upload != 0 ? uploads_.on_commit_cancelled(pending.upload, next)
                      : gate_.enqueue(demand_of(next, pending));
  unsent_.emplace(next, std::move(pending));
}

// A write that was sent may have happened, and been read, before the copies went.
void Origin::end_lost_calls() {
  std::vector<uint64_t> lost;
  for (const auto* calls : {&sent_, &unsent_}) {
    for (const auto& [number, pending] : *calls) {
      if (is_lost(pending) || predates_reset(pending)) lost.push_back(number);
    }
  }
  std::ranges::sort(lost);
  for (const uint64_t number : lost) {
    Pending& pending = find(number);
    if (predates_reset(pending)) {
      context_.count("write_forgotten_by_reset");
      if (pending.call.op != Op::kSettle) expire(number, pending);
      if (sent_.contains(number) || unsent_.contains(number)) finish(number, {Status::kInvalid});
    } else if (may_happen(number, pending)) {
      expire(number, pending);
    } else {
      finish(number, {.status = Status::kUnavailable, .is_lost = true});
    }
  }
}

// Most ranges that a failure touches lose only a follower. Sending their gets again would add to
// the backlog just when it is longest.
bool Origin::is_kept_by_primary(const Pending& pending) const {
  const View& view = *context_.view;
  const bool is_out =
      pending.state == State::kOut && !pending.had_setback && pending.retry_at != kNever;
  return pending.call.op == Op::kGet && is_out && pending.hedges == 0 &&
         view.range(pending.range).generation == pending.generation.next() &&
         view.serves(pending.range) && view.primary(pending.range) == view.member(pending.target);
}

// Returns whether the call must be sent again.
bool Origin::follow_view(Pending& pending, const ViewNews& news) {
  if (context_.closed() && pending.state != State::kQueued) {
    due_at_ = pending.deadline = std::min(pending.deadline, context_.now);
  }
  const bool moved = !goes_to_rank(pending.call.op) &&
                     context_.view->range(pending.range).generation != pending.generation;
  if (pending.state == State::kStreaming) {
    if (pending.is_transfer && moved) uploads_.on_primary_changed(pending.upload);
    return false;
  }
  const bool lost_hop =
      pending.state == State::kOut && std::ranges::count(news.down, pending.first_hop) > 0;
  if (moved && !lost_hop && is_kept_by_primary(pending)) {
    context_.count("get_kept_by_primary");
    pending.generation = pending.generation.next();
    if (!news.down.empty()) gate_.abandon(pending.permit);  // Its wait was for no queue.
    return false;
  }
  return moved || lost_hop;
}

void Origin::on_view(const ViewNews& news) {
  const View& view = *context_.view;
  if (std::ranges::count(news.up, context_.self.rank) > 0) gate_.start_afresh();
  own_silence_.on_view(context_, news);
  if (!context_.closed()) end_lost_calls();
  review_walks(news);
  uploads_.on_view();
  std::vector<uint64_t> woken;
  for (auto& [number, pending] : sent_) {
    if (follow_view(pending, news)) woken.push_back(number);
  }
  if (context_.closed()) return;
  // A failure explains the silence that has shrunk the window.
  if (!woken.empty() && !news.down.empty() && gate_.is_cut_off()) gate_.start_afresh();
  std::ranges::sort(woken);
  for (const uint64_t number : woken) {
    Pending& pending = sent_.at(number);
    if (pending.state == State::kQueued) gate_.withdraw(demand_of(number, pending));
    pending.detours = 0;
    pending.goes_ahead = pending.goes_ahead || !view.is_up(pending.target);
    queue_again(number, pending);
  }
}

void Origin::on_link_lost(Member peer) {
  wait_links_.on_link_lost(peer.rank);
  std::vector<uint64_t> lost;
  for (const auto& [number, pending] : sent_) {
    if (pending.retry_at == kNever) continue;
    if (pending.first_hop == peer.rank || pending.target == peer.rank) lost.push_back(number);
  }
  std::ranges::sort(lost);
  for (const uint64_t number : lost) note_setback(sent_.at(number));
}

// An outcome also waits behind all the calls that end with it. The margin narrows slowly, as those
// are handed over after they have ended.
Duration Origin::review_margin() {
  const Duration wanted =
      context_.lateness.margin(context_.now, kEndingTime * static_cast<int64_t>(unsent_.size()));
  const Duration least = margin_ - std::max(context_.now - margin_holds_until_, Duration{}) / 4;
  margin_holds_until_ =
      std::max(margin_holds_until_, context_.now + (wanted >= margin_ ? kMarginHold : Duration{}));
  return std::max(wanted, least);
}

Time Origin::tick() {
  const Time now = context_.now;
  const Duration margin = review_margin();
  if (sent_.empty()) due_at_ = kNever;
  if (due_at_ != kNever && margin > margin_) due_at_ -= margin - margin_;
  margin_ = margin;
  if (now >= due_at_) run_due();
  const Time walks_at = give_up_late_walks();
  const Time admit_at = gate_.tick(margin, *this);
  const Time uploads_at = uploads_.tick(std::max(margin, Duration{}));
  const Time hedge_at = hedge_late_calls();
  rest_checks_.send(own);
  shrink_if_sparse(unsent_);
  return std::min({due_at_, hedge_at, walks_at, admit_at, uploads_at, wait_links_.tick(),
                   tickets_.tick(std::max(margin, Duration{}))});
}

// One tick ends all that is overdue, however much: a caller at kLongestCall takes only one more
// turn, and a write that it gave up on by itself would have no ticket.
void Origin::run_due() {
  const Time now = context_.now;
  std::vector<uint64_t> due;
  due_at_ = kNever;
  for (const auto& [number, pending] : sent_) {
    const Time time = std::min(give_up_at(pending), pending.retry_at);
    if (time <= now) {
      due.push_back(number);
    } else if (time != kNever) {
      due_at_ = std::min(due_at_, std::max(time, now + kTimerGrain));
    }
  }
  std::ranges::sort(due);
  for (const uint64_t number : due) {
    Pending& pending = sent_.at(number);
    if (now >= give_up_at(pending)) {
      if (pending.call.op != Op::kWait)
        context_.detours.late = context_.view->member(pending.target);
      expire(number, pending);
      continue;
    }
    due_at_ = std::min(due_at_, give_up_at(pending));
    if (pending.is_held() && !pending.had_setback) {
      await_check(number, pending);
      continue;
    }
    if (pending.is_cancelled) {
      // It goes to the end of the line, or enough such writes would shut out all younger calls.
      pending.waited_before = pending.began - now;
      start_over(number);
      continue;
    }
    if (defers_repeat(pending)) continue;
    // A block that is only slow stays on its direct link, where its pieces are kept.
    const bool is_in_doubt = pending.had_setback || !pending.is_block();
    if (is_in_doubt && pending.target != context_.self.rank) ++pending.detours;
    if (pending.is_block() && own_silence_.explains_setbacks(now)) pending.detours = 0;
    queue_again(number, pending);
  }
}

void Origin::on_too_late(uint64_t number) {
  context_.count("call_not_started");
  finish(number, {Status::kUnavailable});
}

void Origin::on_waited_out(uint64_t number) {
  Pending& pending = find(number);
  // An upload that waits for its primary says nothing of the way there, and a race would load it.
  if (pending.state == State::kUploading && uploads_.is_moving(pending.upload)) {
    if (const auto primary = context_.view->primary(pending.range))
      context_.detours.late = *primary;
  }
  if (!sent_.contains(number) || context_.closed() || context_.now >= give_up_at(pending)) {
    return expire(number, pending);
  }
  // It is too late to send the write again, but not for the answer to an earlier attempt.
  gate_.withdraw(demand_of(number, pending));
  pending.state = State::kOut;
}

// A write whose value nobody has in full has not happened, and without the rest it never will.
bool Origin::withdraw_block(Pending& pending) {
  if (!pending.is_block() || *pending.has_left) return false;
  context_.count("block_write_withdrawn");
  blocks_.withdraw(pending.call.value);
  return true;
}

bool Origin::may_happen(uint64_t number, Pending& pending) {
  return is_write(pending.call.op) && sent_.contains(number) && !pending.is_cancelled &&
         !pending.is_transfer && !withdraw_block(pending);
}

void Origin::expire(uint64_t number, Pending& pending) {
  const bool replaced = context_.closed();
  if (pending.call.op == Op::kSettle) return finish(number, {Status::kUnknown});
  if (!may_happen(number, pending)) {
    if (!replaced && prolong_wait(number, pending)) return;
    const Status status =
        has_recent_word(pending, context_.now) ? Status::kTimeout : Status::kUnavailable;
    return finish(number, {replaced ? Status::kClosed : status});
  }
  // A guest has its own tickets. But it may have died, and only a settle stops the write wherever a
  // copy of it still is.
  const std::optional<Authorship> author = pending.call.author;
  report(pending, {.status = Status::kUnknown, .ticket = author ? 0 : tickets_.issue(number)});
  if (pending.state == State::kQueued) gate_.withdraw(demand_of(number, pending));
  numbers_.erase(pending.id);
  pending.has_left.reset();
  pending.upload = pending.transfer = 0;
  pending.call = {.op = Op::kSettle, .author = author};
  pending.is_reported = true;
  if (replaced) return finish(number, {Status::kUnknown});
  pending.deadline = kNever;
  // The write's own answer settles it as well.
  if (pending.state != State::kOut || !defers_repeat(pending)) queue_again(number, pending);
}

}  // namespace holdfast::core
