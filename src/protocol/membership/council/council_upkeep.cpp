#include "protocol/membership/council/council_upkeep.h"

#include "protocol/flow/timing.h"
#include "protocol/membership/view/leavers.h"
#include "protocol/membership/view/seating.h"

namespace holdfast::core {
namespace {

constexpr Duration kSeatReviewPeriod = seconds(1);
constexpr Duration kProbeRetry = milliseconds(20);
constexpr uint32_t kProbesBeforeWitnesses = 3;
// Seats are filled once all of a failure is known, not with ranks that are about to be suspended.
constexpr Duration kCalm = kHeartbeatPeriod + milliseconds(30);

bool is_first_seat_up(const View& view, Member who) {
  const auto& seats = view.council();
  const auto first = std::ranges::find_if(seats, [&](Member seat) { return view.is_up(seat); });
  return first != seats.end() && *first == who;
}

// Its seat alone must not keep a leaver that the lists can do without.
bool can_serve_on(const View& view, Rank leaver) {
  const RankState& state = view.state(leaver);
  return may_be_listed(state) && ((state.counts_for_floor() && !state.drained) ||
                                  !view.ranges_of(view.member(leaver)).empty());
}

}  // namespace

CouncilUpkeep::CouncilUpkeep(const Context& context) : context_(context), review_at_(kNever) {
  if (context.view->epoch() != Epoch{}) on_view(true);
}

void CouncilUpkeep::on_probe_answer(Member from, Time sent, bool finished) {
  last_call_.on_probe_answer(from, sent, finished);
  if (sent >= probed_) std::erase(unconfirmed_, from);
}

void CouncilUpkeep::on_testimony(const Testimony& testimony) {
  if (testimony.finding == Finding::kAnswers && time_of(testimony.stamp) >= probed_) {
    std::erase(unconfirmed_, testimony.suspect);
  }
}

void CouncilUpkeep::on_view(bool standings_changed) {
  const View& view = *context_.view;
  const Epoch last = std::exchange(last_view_, view.epoch());
  const auto is_newly_awaited = [&](Rank rank) { return view.state(rank).awaited_in > last; };
  const auto is_newly_silent = [&](const ThinState& thin) {
    return thin.standing == Standing::kSilent && thin.since > last;
  };
  if (standings_changed || std::ranges::any_of(view.suspended(), is_newly_awaited) ||
      std::ranges::any_of(view.thin_states(), is_newly_silent)) {
    // Entries closer than a review apart are merged, which bounds their number.
    if (!recent_.empty() && recent_.back().second >= context_.awake()) {
      recent_.back().first = view.epoch();
    } else {
      recent_.emplace_back(view.epoch(), context_.awake() + kSeatReviewPeriod);
    }
  }
  const bool on_duty = is_first_seat_up(view, context_.self);
  if (forget_old() || standings_changed || !on_duty || seats_ == view.council()) {
    seats_in_question_ = true;
    seats_.clear();
    unconfirmed_.clear();
  }
  const auto is_barred = [&](Member seat) { return view.state(seat.rank).was_out; };
  if (seats_.empty() && std::ranges::any_of(view.council(), is_barred)) seats_in_question_ = true;
  closing_ = false;
  if (standings_changed && context_.now >= calm_at_) calm_at_ = context_.now + kCalm;
  review_at_ = on_duty ? context_.now : kNever;
}

Time CouncilUpkeep::tick() {
  if (context_.now >= review_at_) review();
  return review_at_;
}

void CouncilUpkeep::review() {
  const Time now = context_.now;
  const View& view = *context_.view;
  seats_in_question_ = forget_old() || seats_in_question_;
  closing_ = last_call_.may_close(settled_) && !view.awaits_last_save();
  if (now < calm_at_) {
    review_at_ = calm_at_;
    return;
  }
  if (seats_in_question_ || (seats_ready() && now >= probed_ + kSeatReviewPeriod)) {
    seats_in_question_ = false;
    seats_ = better_council();
    // A seat is vacated only for ranks that have just answered. That includes those that stay,
    // since a council that is mostly dead already could never be replaced.
    unconfirmed_ = seats_;
    std::erase_if(unconfirmed_,
                  [&](Member who) { return who == context_.self || !view.is_up(who); });
    probed_ = now;
    probes_ = 0;
  }
  for (const Member who : unconfirmed_) call(who);
  // A restarted rank is in the view a moment before it listens. But asking again before slow
  // answers can have come would soon have every seat probe every other, in the midst of a failover.
  const Duration retry = kProbeRetry + slack_for(2, context_.slack()) + context_.restraint();
  const Duration pause =
      unconfirmed_.empty() ? kSeatReviewPeriod : doubled(retry, probes_++, kSeatReviewPeriod);
  review_at_ = std::min(last_call_.due(), recent_.empty() && seats_.empty() ? kNever : now + pause);
}

// This seat's own link to a candidate may be cut, and carry nothing that would get it noticed.
void CouncilUpkeep::call(Member candidate) const {
  const uint64_t stamp = stamp_of(context_.now);
  context_.send(candidate, Probe{stamp});
  if (probes_ < kProbesBeforeWitnesses) return;
  for (const Member witness : seats_) {
    if (witness != candidate) context_.send(witness, AskWitness{candidate, stamp});
  }
}

bool CouncilUpkeep::forget_old() {
  const Epoch before = settled_;
  while (!recent_.empty() && context_.awake() >= recent_.front().second + kExpectedBack) {
    settled_ = recent_.front().first.next();
    recent_.pop_front();
  }
  return settled_ != before;
}

bool CouncilUpkeep::is_expected_back(Rank rank) const {
  const RankState& state = context_.view->state(rank);
  return state.standing == Standing::kSilent && state.since >= settled_;
}

std::vector<Member> CouncilUpkeep::better_council() const {
  const View& view = *context_.view;
  std::vector<Rank> seated;
  std::vector<Rank> staying;  // If nobody can take their seats.
  for (const Member seat : view.council()) {
    seated.push_back(seat.rank);
    if (is_expected_back(seat.rank) && view.is_current(seat) && !view.is_leaving(seat.rank)) {
      staying.push_back(seat.rank);
    }
  }
  // Leavers stay for the last snapshot, so the council need not shrink to the others.
  bool is_short = false;
  bool must_serve_on = false;  // The lists need leavers, so the council may as well have them.
  const auto may_sit = [&](Rank rank) {
    const RankState& state = view.state(rank);
    return view.takes_roles(rank) || (must_serve_on && can_serve_on(view, rank)) ||
           (is_short && view.is_up(rank) && state.counts_for_floor() && !state.drained) ||
           (view.is_sealed() && view.is_up(rank) && view.is_seated(view.member(rank)));
  };
  auto ranks = seat_council(view.layout(), seated, may_sit);
  is_short = ranks.size() < kNodesForTwoCrashes && view.plan().series.saves_itself();
  must_serve_on = !ranks.empty() && needs_leavers(view, {0});
  if (is_short || must_serve_on) ranks = seat_council(view.layout(), seated, may_sit);
  if (ranks.size() < seated.size() && !staying.empty()) {
    ranks = seat_council(view.layout(), seated, [&](Rank rank) {
      return may_sit(rank) || std::ranges::count(staying, rank) > 0;
    });
  }
  std::vector<Member> seats;
  seats.reserve(ranks.size());
  for (const Rank rank : ranks) seats.push_back(view.member(rank));
  const auto up = std::ranges::count_if(seats, [&](Member seat) { return view.is_up(seat); });
  if (seats == view.council() || static_cast<size_t>(up) < majority_of(seats.size())) return {};
  return seats;
}

void CouncilUpkeep::add_changes(Change& change) const {
  change.closing =
      closing_ && change.joins.empty() && change.resumed.empty() && change.sighted.empty();
  // A change that moves standings could suspend or replace the very ranks that it seats.
  if (seats_ready() && change.silent.empty() && change.dead.empty() && change.joins.empty()) {
    change.council = seats_;
  }
}

}  // namespace holdfast::core
