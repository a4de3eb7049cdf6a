#include "protocol/membership/lifecycle/closer.h"

#include <fmt/format.h>

#include <set>

#include "protocol/flow/timing.h"
#include "protocol/membership/council/council_client.h"
#include "protocol/membership/view/announcements.h"
#include "protocol/membership/view/leavers.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxPendingCloses = 1024;
constexpr Duration kLongestCloseTimeout = std::chrono::years(100);
// A failing rank tries a whole hand-over for this long, as that leaves no range short of a copy.
constexpr Duration kHandOverAfterError = seconds(5);
constexpr Duration kReleaseRetry = seconds(1);
// A drained rank gets no answers once it is out. Only a range that is down takes longer than this.
constexpr Duration kTimeForOpenWrites = seconds(2);
constexpr Duration kOpenWritesPoll = milliseconds(10);

// Whether two crashes could cost the job its last snapshot once the leaver's node has gone.
bool guards_last_save(const View& view, Rank leaver) {
  if (!view.owes_last_save() || view.state(leaver).drained) return false;
  std::set<NodeId> staying;
  for (Rank rank; rank.value < view.layout().size(); rank = rank.next()) {
    if (view.takes_roles(rank)) staying.insert(view.layout().node_of(rank));
    if (staying.size() == kNodesForTwoCrashes) return false;
  }
  return !staying.contains(view.layout().node_of(leaver));
}

// The view confirms other departures, once the floor can spare them. It has judged a drain already.
Departure last_step_of(const RankState& leaver, bool must_go) {
  return must_go || leaver.drained ? Departure::kConfirmed : Departure::kWaiting;
}

}  // namespace

void Closer::on_call(CallId id, const Call& call) {
  if (pending_.size() == kMaxPendingCloses)
    return context_.host.complete(id, {Status::kUnavailable});
  const bool leaves = call.op == Op::kLeave;
  // A parting rank's program has been told Closed, so its end does not mean that its work is done.
  finished_ = finished_ || !context_.is_parting;
  if (leaves && !std::exchange(leaving_, true)) {
    report_at_ = context_.now + kExpectedBack;
    awaits_end_until_ = context_.now + kTimeToEnd;
  }
  must_go_ = must_go_ || (leaves && call.argument != 0);
  if (leaves && call.argument == kAfterError) {
    awaits_end_until_ = kNever;
    release_at_ = std::min(release_at_, context_.now + kHandOverAfterError);
  }
  pending_.push_back({id, context_.now + (leaves ? kLongestCloseTimeout
                                                 : std::min(call.timeout, kLongestCloseTimeout))});
  if (context_.job_ended() || !finished_) return;
  council_client_.request({.finished = {context_.self}});
  roll_call_.on_finished();
  on_view();
}

// A rank leaves in three views: Departure::kAsked, Departure::kConfirmed, and, once it has no copy,
// no seat and no fragment that is needed, one that declares it dead at its own request. It has no
// vote in that last one. So the ranks that stay must know the earlier views, which are then not
// lost when all who decided them have gone.
void Closer::on_view() {
  const View& view = *context_.view;
  const Member self = context_.self;
  if (view.closing() && !std::exchange(saw_closing_, true)) log_absentees();
  awaits_rewrites_ = false;
  if (view.is_sealed()) return;  // A leaver may have to save the job, or a range of it.
  const RankState& state = view.state(self.rank);
  if (state.drained) asked_ = std::max(asked_, Departure::kAsked);
  if (!leaving_ && !state.drained) return;
  // A job whose ranks end one after another keeps its council until it is saved.
  const bool waits = asked_ < Departure::kWaiting && awaits_end_until_ != kNever &&
                     guards_last_save(view, self.rank);
  Departure next = last_step_of(state, must_go_);
  if (asked_ == Departure::kNone || waits) next = Departure::kAsked;
  if (state.departure >= asked_ && asked_ < next) {
    asked_ = next;
    council_client_.request({.leaves = {{self, asked_}}});
  }
  if (waits) return;
  // Its seat may be all that stood in the way of its last request for a release.
  if (state.was_out && !view.is_seated(self) && release_at_ <= context_.now + kReleaseRetry) {
    release_at_ = context_.now;
  }
  left_ = false;
  const KeeperNeed need = context_.need_for_keeper(self);
  if (!view.has_handed_over(self)) return;
  awaits_rewrites_ = need != KeeperNeed::kNone;
  if (awaits_rewrites_) return;
  // A drained process may run on, so it needs a view that puts it out for good.
  if (state.drained) {
    if (!std::exchange(context_.is_parting, true)) part_by_ = context_.now + kTimeForOpenWrites;
    if (part_by_ == kNever) council_client_.request({.leaves = {{self, Departure::kReleased}}});
    return;
  }
  // One that was taken for dead before must wait too, or lists would count on it for good.
  if (state.departure < Departure::kConfirmed) return;
  left_ = view.is_dead(self);
  if (!left_ && std::exchange(accused_since_, state.since) != state.since) {
    council_client_.accuse(self, true);
  }
}

ProbeAnswer::Work Closer::work() const {
  if (!finished_) return ProbeAnswer::Work::kGoesOn;
  return must_go_ ? ProbeAnswer::Work::kMustGo : ProbeAnswer::Work::kFinished;
}

void Closer::log_absentees() const {
  const View& view = *context_.view;
  std::vector<Rank> absent = view.suspended();
  std::erase_if(absent, [&](Rank rank) { return view.state(rank).finished; });
  if (absent.empty() || !view.is_seated(context_.self)) return;
  const std::vector<Change> last = view.last_changes(1);
  if (last.empty() || last.front().author != context_.self) return;
  context_.host.log(fmt::format("view {}: the job has closed without {}, which never called close",
                                view.epoch().value, describe_ranks(view, absent)));
}

void Closer::on_farewell(Member from, const Farewell& farewell) {
  const Grounds& grounds = farewell.grounds;
  if (!context_.job_ended()) {
    if (grounds.kind == Grounds::Kind::kHearsay) return hearsay_.hear();
    // A roll knows nothing of the ranks that have restarted since its view.
    if (grounds.kind == Grounds::Kind::kRoll && grounds.epoch < context_.view->epoch()) {
      return context_.count("stale_farewell_ignored");
    }
  }
  note_end(grounds);
  farewells_.on_farewell(from, farewell);
}

void Closer::note_end(const Grounds& grounds) {
  if (std::exchange(told_of_end_, true)) return;
  farewells_.note_end(grounds);
  on_told_();
}

void Closer::end_all(Status status) {
  for (const Pending& pending : std::exchange(pending_, {})) {
    context_.host.complete(pending.id, {status});
  }
}

bool Closer::awaits_recovery() const {
  const View& view = *context_.view;
  return roll_call_.everyone_is_done() && view.owes_last_save() &&
         save_given_up_in_ != view.epoch();
}

std::vector<Rank> Closer::dead_to_declare() const {
  if (!awaits_recovery()) return {};
  const View& view = *context_.view;
  std::vector<Rank> dead;
  for (Rank rank; rank.value < view.layout().size(); rank = rank.next()) {
    const Member who = view.member(rank);
    if (who == context_.self) continue;
    const bool has_left = view.is_leaving(rank) && view.is_dead(who) && view.has_handed_over(who);
    if (has_left || view.is_gone(who) || context_.has_exited(who)) dead.push_back(rank);
  }
  return dead;
}

Time Closer::look_for_end() {
  Time next = std::min(roll_call_.tick(), record_check_.tick());
  if (record_check_.says_ended()) hearsay_.hear();
  next = std::min(next, hearsay_.tick());
  if (roll_call_.everyone_is_done() && !awaits_recovery()) {
    context_.count("closed_without_council");
    note_end({Grounds::Kind::kRoll, context_.view->epoch()});
  } else if (hearsay_.is_believed()) {
    context_.count("left_behind");
    note_end({Grounds::Kind::kHearsay});
  }
  return next;
}

Time Closer::hurry_hand_over() {
  const Time now = context_.now;
  if (now >= release_at_) {
    release_at_ = now + kReleaseRetry;
    if (context_.need_for_keeper(context_.self) <= KeeperNeed::kForSafety) {
      council_client_.request({.leaves = {{context_.self, Departure::kReleased}}});
    }
    return now;  // For the request to be sent.
  }
  if (now >= report_at_) {
    report_at_ = kNever;
    context_.host.log(fmt::format(
        "rank {} has ended without close, and serves on until {}; see `holdfast status`",
        context_.view->number_of(context_.self.rank),
        context_.view->state(context_.self.rank).departure == Departure::kWaiting
            ? "the other ranks have finished, as they are on too few nodes or "
              "domains for safe writes"
            : "other ranks have its copies or have finished"));
  }
  return std::min(release_at_, report_at_);
}

Time Closer::await_end() {
  if (context_.now < awaits_end_until_) return awaits_end_until_;
  awaits_end_until_ = kNever;
  on_view();
  return context_.now;  // For the request to be sent.
}

Time Closer::await_open_writes() {
  if (part_by_ == kNever) return kNever;
  if (context_.has_open_writes && context_.now < part_by_) return context_.now + kOpenWritesPoll;
  part_by_ = kNever;
  on_view();
  return context_.now;  // For the request to be sent.
}

Time Closer::expire_calls() {
  Time next = kNever;
  std::erase_if(pending_, [&](const Pending& pending) {
    if (context_.now < pending.deadline) {
      next = std::min(next, pending.deadline);
      return false;
    }
    context_.host.complete(pending.id, {context_.job_ended() ? Status::kOk : Status::kTimeout});
    return true;
  });
  return next;
}

Time Closer::tick() {
  if (awaits_rewrites_ && context_.need_for_keeper(context_.self) == KeeperNeed::kNone) {
    context_.count("fragments_handed_over");
    on_view();
    return context_.now;  // For the request to be sent.
  }
  Time next = context_.job_ended() ? kNever : look_for_end();
  if (context_.job_ended()) {
    next = farewells_.tick();
    if (next == kNever) end_all(Status::kOk);
  } else if (!left_) {
    next = std::min({next, hurry_hand_over(), await_end(), await_open_writes()});
  } else if (!pending_.empty()) {
    const bool released =
        context_.view->state(context_.self.rank).departure == Departure::kReleased;
    context_.count(released ? "released_after_error" : "handed_over");
    end_all(Status::kOk);
  }
  return std::min(next, expire_calls());
}

}  // namespace holdfast::core
