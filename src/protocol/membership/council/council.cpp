#include "protocol/membership/council/council.h"

#include "protocol/flow/timing.h"
#include "protocol/kademlia/digits.h"
#include "protocol/membership/council/disputes.h"
#include "protocol/membership/council/requests.h"
#include "protocol/membership/view/announcements.h"

namespace holdfast::core {
namespace {

// Reports of one failure arrive within a few milliseconds if its ports refuse connections, and
// over a heartbeat period if it is silent. The first few get a view at once. The rest share a
// second one, as soon as they cover the node or domain, and at the latest after the gap.
constexpr Duration kBatchWait = milliseconds(3);
constexpr Duration kGapAfterRefusal = milliseconds(25);
constexpr Duration kGapAfterSilence = kHeartbeatPeriod + milliseconds(15);
// Ranks that return or restart do so a node at a time too.
constexpr Duration kGapOtherwise = milliseconds(20);
// Every view costs every rank a message, so what can wait waits longer in a larger job.
constexpr Duration kLazyWaitPerRank = std::chrono::microseconds(10);
constexpr Duration kLongestLazyWait = milliseconds(400);
// For the same reason a large job that keeps changing gets few views, each with many changes.
// Otherwise spreading them would delay heartbeats, and so cause more. The limit is a token bucket
// that earns one view in each pace(). Suspensions may come in a longer burst than other changes.
constexpr Duration kPacePerRank = std::chrono::microseconds(20);
constexpr Duration kSlowestPace = milliseconds(300);
constexpr int kViewsAtOnce = 2;
constexpr int kSuspensionsAtOnce = 6;
// Which end of a bad path is at fault shows only among several complaints, so the first waits.
constexpr Duration kGatherComplaints = milliseconds(200);
constexpr Duration kQuorumWait = milliseconds(500);
constexpr Duration kDeadlock = seconds(5);

}  // namespace

void Council::on_requests(Requests&& requests, Epoch epoch) {
  const View& view = *context_.view;
  if (epoch <= view.epoch()) prune(requests, view);
  if (is_empty(requests)) return;
  for (const Accusation& accusation : requests.accusations) {
    accused_at_[accusation.suspect] = context_.now;
  }
  for (const Complaint& complaint : requests.complaints) {
    accused_at_[complaint.suspect] = context_.now;
    complaints_due_ = std::min(complaints_due_, context_.now + kGatherComplaints);
  }
  new_accusations_ = new_accusations_ || !requests.accusations.empty();
  due_ = std::min(due_, due_for(requests));
  agenda_epoch_ = std::max(agenda_epoch_, epoch);
  merge(unreferred_, Requests(requests), view.layout());
  merge(agenda_, std::move(requests), view.layout());
}

// The chair has the requests now. Accusations and complaints stay, as they say who the chair is.
void Council::on_receipt(Member from) {
  chair_.on_receipt(from);
  if (referred_to_ != from) return;
  agenda_ = {.accusations = std::move(agenda_.accusations),
             .complaints = std::move(agenda_.complaints)};
}

bool Council::can_decide() const {
  return context_.view->is_seated(context_.self) &&
         (proposer_.idle() || proposer_.waited() < kQuorumWait + slack_for(4, context_.slack()));
}

// When to propose `requests`. Accusations are left to accusations_due(), which sees them all.
Time Council::due_for(const Requests& requests) const {
  const Time now = context_.now;
  const View& view = *context_.view;
  if (is_empty(requests)) return kNever;
  const Time spaced = last_view_ + view_spacing(requests, view);
  if (!is_urgent(requests, view)) {
    // Requests that were made at the same moment may have waited at every hop.
    const uint32_t relays = Digits::choose(view.layout(), context_.settings.link_budget).count;
    const Duration wait =
        kLazyRelayWait * std::max(relays, 1U) + kLazyWaitPerRank * view.layout().size();
    return std::max(now + std::min(wait, kLongestLazyWait), spaced);
  }
  const bool suspends = !requests.accusations.empty() || !requests.complaints.empty();
  if (suspends && requests.joins.empty() && requests.promotions.empty() &&
      requests.resumes.empty()) {
    return kNever;
  }
  return std::max({now + kBatchWait, standings_changed_ + kGapOtherwise, spaced});
}

Time Council::accusations_due() const {
  const auto& accusations = agenda_.accusations;
  if (accusations.empty()) return kNever;
  const Time now = context_.now;
  if (!suspends_anyone(agenda_, *context_.view)) {
    return std::max(now + kBatchWait, last_view_ + view_spacing(agenda_, *context_.view));
  }
  const bool refusals = std::ranges::any_of(accusations, &Accusation::dead);
  const Time gap_ends = standings_changed_ + (refusals ? kGapAfterRefusal : kGapAfterSilence);
  if (!covers_part_of_a_domain(accusations, *context_.view, standings_epoch_)) return now;
  return std::max(now + kBatchWait, gap_ends);
}

Duration Council::pace() const {
  return std::min(kPacePerRank * context_.layout().size(), kSlowestPace);
}

void Council::on_view(bool standings_changed) {
  const View& view = *context_.view;
  paced_until_ = std::min(std::max(paced_until_, context_.now) + pace(),
                          context_.now + kSuspensionsAtOnce * pace());
  if (standings_changed) {
    standings_changed_ = context_.now;
    standings_epoch_ = view.epoch();
  }
  new_accusations_ = true;
  deadlock_reported_ = false;
  last_view_ = context_.now;
  chair_.on_view();
  if (view.has_abandoned(agenda_epoch_)) agenda_ = unreferred_ = {};
  if (view.epoch() >= agenda_epoch_) prune(agenda_, view);
  agenda_epoch_ = std::max(agenda_epoch_, view.epoch());
  drop_withdrawn();
  due_ = due_for(agenda_);
}

// Starts a round of Paxos once the agenda is due and the pace allows. For example, a domain of a
// 16,000-rank job, whose pace() is 300 ms, loses power. Times run from the first accusation to
// reach this seat, and a round is taken to last 2 ms.
//
//     0 ms  The accusations cover only part of the domain, so they wait kBatchWait for more.
//     3 ms  The round starts. draft() runs once a quorum has promised, and takes all so far.
//     5 ms  View 1 suspends those ranks. paced_until_ becomes 305.
//     6 ms  More accusations, still not the whole domain. They are due kGapAfterSilence after
//           view 1, at 120.
//    90 ms  The last rank of the domain is accused, so the agenda is due now. The pace allows a
//           suspension from 305 - 5 * 300 on, so the round starts.
//    92 ms  View 2 suspends the rest. paced_until_ becomes 605.
//   100 ms  A primary asks for a new list, for a range that cannot serve. That is due at 112,
//           kGapOtherwise after view 2, but the pace allows it only from 605 - 300 on.
//   305 ms  The round for view 3 starts, with all the requests that have come meanwhile.
Time Council::tick() {
  const View& view = *context_.view;
  if (greeted_ != view.council()) greet_other_seats();
  if (!is_empty(agenda_) && view.is_seated(context_.self) && !upkeep_.has_changes()) {
    drop_withdrawn();
    const Member chair = chair_.find(agenda_);
    if (chair != context_.self) return refer_to(chair);
  }
  unreferred_ = {};
  referred_to_.reset();
  if (!proposer_.idle()) {
    if (proposer_.waited() >= kDeadlock) report_deadlock();
    return kNever;
  }
  if (std::exchange(new_accusations_, false)) due_ = std::min(due_, accusations_due());
  if (agenda_.complaints.empty()) complaints_due_ = kNever;
  due_ = std::min(due_, complaints_due_);
  if (context_.now < due_ && !upkeep_.has_changes()) return due_;
  const int at_once =
      agenda_.accusations.empty() && agenda_.complaints.empty() ? kViewsAtOnce : kSuspensionsAtOnce;
  const Time allowed = paced_until_ - (at_once - 1) * pace();
  if (context_.now < allowed) return allowed;
  due_ = kNever;
  if (!view.is_seated(context_.self)) {
    if (view.epoch() >= agenda_epoch_) agenda_ = {};
    return kNever;
  }
  if (!is_worth_a_ballot()) return complaints_due_;
  proposer_.propose(council_electorate(view), [this] { return draft(); });
  return kNever;
}

// Most complaints change nothing, as they lack a second accuser or the job needs the node. A ballot
// for them would only outbid a rival that has something to decide.
bool Council::is_worth_a_ballot() {
  std::vector<Complaint> complaints = std::exchange(agenda_.complaints, {});
  const bool has_more = !is_empty(agenda_);
  agenda_.complaints = std::move(complaints);
  if (has_more || upkeep_.has_changes() || agenda_epoch_ > context_.view->epoch()) return true;
  if (context_.now < complaints_due_) return false;
  Change change;
  weigh_complaints(change);
  if (change != Change{}) complaints_due_ = context_.now;
  return change != Change{};
}

Time Council::refer_to(Member chair) {
  if (proposer_.is_outbid()) proposer_.stop();
  Requests requests = std::exchange(unreferred_, {});
  if (std::exchange(referred_to_, chair) != chair) requests = agenda_;
  if (is_empty(requests)) return chair_.overdue_at(chair);
  const std::vector<Member>& seats = context_.view->council();
  if (std::ranges::find(seats, chair) > std::ranges::find(seats, context_.self))
    requests.complaints = agenda_.complaints;
  chair_.refer(chair, agenda_epoch_, std::move(requests));
  return chair_.overdue_at(chair);
}

// An accuser withdraws by no longer repeating itself.
void Council::drop_withdrawn() {
  const Time oldest = context_.now - 2 * slowest_repeat(context_.slack());
  if (std::erase_if(accused_at_, [&](const auto& each) { return each.second < oldest; }) == 0)
    return;
  const size_t dropped = std::erase_if(agenda_.accusations, [&](const Accusation& each) {
    return !accused_at_.contains(each.suspect);
  });
  if (dropped > 0) context_.count("accusations_expired");
  std::erase_if(agenda_.complaints,
                [&](const Complaint& each) { return !accused_at_.contains(each.suspect); });
}

// Opens the council's links now, so that no failure waits for their handshakes.
void Council::greet_other_seats() {
  greeted_ = context_.view->council();
  if (std::ranges::count(greeted_, context_.self) == 0) return;
  for (const Member seat : greeted_) {
    if (seat > context_.self && context_.view->is_up(seat)) context_.send(seat, Nudge{});
  }
}

std::optional<Change> Council::draft() {
  const View& view = *context_.view;
  drop_withdrawn();
  // A quorum is still in this view, so a request from a later one is rare, and will be repeated.
  agenda_epoch_ = view.epoch();
  prune(agenda_, view);
  Change change = change_for(agenda_, view);
  if (context_.now >= complaints_due_) weigh_complaints(change);
  if (!change.bad_paths.empty()) context_.count("dispute_settled");
  upkeep_.add_changes(change);
  if (change == Change{}) return std::nullopt;
  return change;
}

void Council::weigh_complaints(Change& change) {
  const View& view = *context_.view;
  complaints_due_ = kNever;
  for (const Complaint& borne : settle_disputes(agenda_.complaints, view, change)) {
    const Rank first = view.layout().ranks_of(view.layout().node_of(borne.suspect.rank)).front();
    if (!reported_kept_.insert(view.member(first)).second) continue;
    context_.count("bad_path_borne");
    context_.host.log(describe_kept(view, first, {borne.accuser.rank, borne.fault}));
  }
}

// A chair without a quorum is passed over, so each seat finds the deadlock. Of those that can hear
// each other, only the lowest logs it.
void Council::report_deadlock() {
  if (std::exchange(deadlock_reported_, true)) return;
  context_.count("council_without_majority");
  const std::vector<Member> missing = proposer_.unanswered();
  const bool lowest = std::ranges::none_of(context_.view->council(), [&](Member seat) {
    return seat < context_.self && std::ranges::count(missing, seat) == 0;
  });
  if (lowest) context_.host.log(describe_deadlock(*context_.view, missing));
}

}  // namespace holdfast::core
