#include "membership/lifecycle/closer.h"

#include <fmt/format.h>

#include "flow/timing.h"
#include "membership/council/council_client.h"
#include "membership/lifecycle/roll_call.h"

namespace holdfast::core {
namespace {

constexpr Duration kFarewellWait = milliseconds(250);
constexpr uint32_t kMaxNeighboursTried = 6;
constexpr uint32_t kMaxSuspendedTold = 16;
constexpr size_t kMaxKnowOfClose = 64;
constexpr size_t kMaxPending = 1024;
constexpr Duration kLongestTimeout = std::chrono::years(100);

}  // namespace

void Closer::on_call(CallId id, const Call& call) {
  finished_ = true;
  leaving_ = leaving_ || call.op == Op::kLeave;
  if (pending_.size() == kMaxPending) return context_.host.complete(id, {Status::kUnavailable});
  if (call.op == Op::kLeave) report_at_ = context_.now + kExpectedBack;
  const Duration timeout = call.op == Op::kLeave ? kLongestTimeout : call.timeout;
  pending_.push_back({id, context_.now + std::min(timeout, kLongestTimeout)});
  if (job_closed()) return;
  council_client_.request({.finished = {context_.self}});
  roll_call_.start();
  on_view();
}

// A rank leaves in three views: Departure::kAsked, Departure::kConfirmed, and, once it has no copy
// and no seat, one that declares it dead at its own request. It has no vote in that last one. So
// the ranks that stay must know the earlier views, which are then not lost when all who decided
// them have gone.
void Closer::on_view() {
  const View& view = *context_.view;
  const Member self = context_.self;
  if (!leaving_) return;
  const RankState& state = view.state(self.rank);
  if (state.departure == asked_ && asked_ != Departure::kConfirmed) {
    asked_ = asked_ == Departure::kNone ? Departure::kAsked : Departure::kConfirmed;
    council_client_.request({.leaves = {{self, asked_}}});
  }
  if (!view.has_handed_over(self)) return;
  left_ = view.is_dead(self);
  if (!left_ && state.departure == Departure::kConfirmed &&
      std::exchange(accused_since_, state.since) != state.since) {
    council_client_.accuse(self, true);
  }
}

void Closer::on_farewell(Member from, const Farewell& farewell) {
  told_at_ = std::min(told_at_, context_.now);
  if (know_of_close_.size() < kMaxKnowOfClose) know_of_close_.push_back(from);
  if (!farewell.is_answer) context_.send(from, Farewell{.is_answer = true});
}

void Closer::on_link_lost(Member peer) {
  for (Walk& walk : walks_) {
    if (walk.awaited == peer) walk.give_up_at = std::min(walk.give_up_at, context_.now);
  }
}

void Closer::end_all(Status status) {
  for (const Pending& pending : std::exchange(pending_, {})) {
    context_.host.complete(pending.id, {status});
  }
}

void Closer::advance(Walk& walk, bool forward) {
  const View& view = *context_.view;
  while (!walk.done) {
    if (walk.tried > 0 && std::ranges::count(know_of_close_, walk.awaited) > 0) break;
    if (context_.now < walk.give_up_at) return;
    if (walk.tried == kMaxNeighboursTried || ++walk.steps >= view.layout().size()) break;
    const Rank self = context_.self.rank;
    const Member next = view.member(forward ? view.ring().after(self, walk.steps)
                                            : view.ring().before(self, walk.steps));
    // A paused rank finds this in its socket when it wakes, however long the others are gone.
    if (view.is_up(next) || walk.steps <= kMaxSuspendedTold) {
      context_.send(next, Farewell{});
    }
    if (!view.is_up(next)) continue;
    if (walk.tried++ > 0) context_.count("farewell_passed_on");
    walk.awaited = next;
    walk.give_up_at = context_.now + kFarewellWait;
  }
  walk.done = true;
}

Time Closer::tick() {
  const Time now = context_.now;
  const Time next_roll_call = roll_call_.tick();
  Time next = kNever;
  if (job_closed()) {
    advance(walks_[0], true);
    advance(walks_[1], false);
    for (const Walk& walk : walks_) {
      if (!walk.done) next = std::min(next, walk.give_up_at);
    }
    // Others may depend on this rank to pass the view down the buckets, which is the fast way.
    if (!context_.view->closing() && now < told_at_ + kFarewellWait) {
      next = std::min(next, told_at_ + kFarewellWait);
    }
    if (next == kNever) end_all(Status::kOk);
  } else if (left_ && !pending_.empty()) {
    context_.count("handed_over");
    end_all(Status::kOk);
  } else if (roll_call_.nobody_left_to_serve()) {
    context_.count("closed_without_council");
    end_all(Status::kOk);
  }
  std::erase_if(pending_, [&](const Pending& pending) {
    if (now < pending.deadline) {
      next = std::min(next, pending.deadline);
      return false;
    }
    context_.host.complete(pending.id, {job_closed() ? Status::kOk : Status::kTimeout});
    return true;
  });
  if (pending_.empty() || job_closed()) {
    roll_call_.stop();
    return next;
  }
  if (now >= report_at_) {
    report_at_ = kNever;
    context_.host.log(fmt::format(
        "rank {} has ended without close, and serves on until other ranks have its copies or have "
        "finished; see `holdfast status`",
        context_.self.rank.value));
  }
  return std::min({next, next_roll_call, report_at_});
}

}  // namespace holdfast::core
