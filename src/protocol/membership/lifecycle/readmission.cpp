#include "protocol/membership/lifecycle/readmission.h"

#include "protocol/flow/timing.h"
#include "protocol/kademlia/placement.h"
#include "protocol/membership/council/council_client.h"
#include "protocol/membership/view/announcements.h"
#include "protocol/membership/view/leavers.h"

namespace holdfast::core {
namespace {

constexpr Duration kFirstProbation = milliseconds(500);
// Below kExpectedBack, so that a rank which passes keeps its places. A rank that has lasted as long
// starts afresh.
constexpr Duration kLongProbation = seconds(20);
constexpr Duration kLongestProbation = 4 * kLongProbation;
// A rank that stalls for more than a tenth of its time stays out.
constexpr int kRunPerStall = 10;
constexpr Duration kTimeForProof = milliseconds(2800);

}  // namespace

void Readmission::on_view() {
  const View& view = *context_.view;
  if (view.is_up(context_.self) ||
      (view.is_dead(context_.self) && view.has_handed_over(context_.self) &&
       context_.need_for_keeper(context_.self) == KeeperNeed::kNone)) {
    waiting_ = false;
    proof_.reset();
    return;
  }
  const Epoch since = view.state(context_.self.rank).since;
  if (std::exchange(suspension_, since) != since) {
    context_.count("self_suspended");
    waiting_ = true;
    reported_.clear();
    proof_.reset();
    begin_probation();
  }
  if (waiting_) need_ = need();
}

// A slow node may fall silent before it is found slow, and its queue then gives it away. But a
// round that spans this rank's own stall has waited in no queue.
bool Readmission::had_queue() const {
  const Duration queue = context_.congestion.standing_queue(context_.now);
  return std::min(queue, kCallDeadline) > 2 * context_.lateness.at(context_.now);
}

void Readmission::begin_probation() {
  const Time now = context_.now;
  const std::optional<BadPath>& path = context_.view->state(context_.self.rank).bad_path;
  const Duration lasted = now - std::max(returned_at_, now - kLongProbation);
  const Duration doubled =
      lasted < kLongProbation ? 2 * std::max(probation_, lasted) : Duration::zero();
  // Its queue drains once it has no work, which says nothing of whether it could carry any.
  const bool was_overloaded = (path && slows_whole_node(path->fault)) || had_queue();
  if (was_overloaded) {
    probation_ = std::clamp(doubled, kLongProbation, kLongestProbation);
  } else if (lasted == kLongProbation) {
    probation_ = Duration::zero();
  } else if (path) {
    probation_ = std::clamp(doubled, kFirstProbation, kLongProbation);
  } else {
    const Duration for_relapse =
        2 * lasted < kLongProbation ? std::max(2 * probation_, kFirstProbation) : Duration::zero();
    probation_ = std::min(std::max(for_relapse, owed_ - lasted), kLongProbation);
  }
  probation_ends_ = now + probation_;
  doubts_speed_ = path ? path->fault != PathFault::kCut : was_overloaded;
  seeks_cause_ = was_overloaded && lasted == kLongProbation;
}

// A probation needs no spell without any stall, which a noisy machine may never have.
void Readmission::on_wake(Duration late) {
  if (late <= kOverdue) return;
  owed_ += kRunPerStall * late;
  if (waiting_ && context_.now - late < probation_ends_) {
    probation_ends_ = std::min(probation_ends_ + kRunPerStall * late, context_.now + probation_);
  }
}

Readmission::Need Readmission::need() const {
  const View& view = *context_.view;
  const auto takes_roles = [&](Rank each) { return view.takes_roles(each); };
  if (!suffice_for_list(view, {0}, takes_roles) || view.holds_last_copy(context_.self))
    return Need::kIrreplaceable;
  // A range counts on a suspended member only while its rows are below the floor. And nothing
  // waits for a rank that is taken for dead: not repair, and not close.
  return !view.ranges_of(context_.self).empty() || view.is_dead(context_.self) ? Need::kListed
                                                                               : Need::kNone;
}

// Whether blocks need this node, and not the other end of the link that keeps it out. It then
// returns, and the next dispute goes the other way. If that did not, it waits before it tries
// again.
bool Readmission::blocks_need_it_more() const {
  const Layout& layout = context_.layout();
  std::optional<BadPath> path = context_.view->state(context_.self.rank).bad_path;
  if (!path && proof_) path = proof_->obstacle();
  if (!path || !is_between_two(path->fault) || path->peer.value >= layout.size()) return false;
  // In this order, so that each range's answer about the other end comes first.
  const bool is_other_vital = context_.is_vital(layout.node_of(path->peer));
  return context_.is_vital(layout.node_of(context_.self.rank)) && !is_other_vital &&
         context_.now >= returned_at_ + kLongProbation;
}

// If the node is slow even without work, the proof will show when that is mended.
Time Readmission::seek_cause() {
  if (!proof_) proof_.emplace(context_, doubts_speed_);
  seeks_cause_ = !proof_->was_found_slow() && !proof_->is_complete();
  if (seeks_cause_) return std::min(proof_->tick(), probation_ends_);
  if (proof_->was_found_slow()) probation_ends_ = context_.now;
  proof_.reset();
  return probation_ends_;
}

// So that it is complete as the probation ends.
Time Readmission::proof_begins() const { return probation_ends_ - kTimeForProof; }

Time Readmission::tick() {
  if (!waiting_) return kNever;
  if (blocks_need_it_more()) need_ = Need::kIrreplaceable;
  const bool is_on_probation = need_ == Need::kNone && context_.now < probation_ends_;
  if (is_on_probation && context_.now < proof_begins()) {
    const Time next = seeks_cause_ ? seek_cause() : kNever;
    if (context_.now < proof_begins()) return std::min(next, proof_begins());
  }
  if (need_ != Need::kIrreplaceable) {
    if (!proof_) proof_.emplace(context_, doubts_speed_);
    const bool hurries =
        need_ == Need::kListed && !context_.view->state(context_.self.rank).bad_path;
    if (!(hurries ? proof_->reaches_partners() : proof_->is_complete())) {
      const Time next = proof_->tick();
      report_obstacle();
      return next;
    }
  }
  if (is_on_probation && context_.now < probation_ends_) return probation_ends_;
  ask();
  return kNever;
}

void Readmission::ask() {
  waiting_ = false;
  proof_.reset();
  returned_at_ = context_.now;
  owed_ = {};
  council_client_.request(
      {.resumes = {{context_.self, context_.view->epoch(), need_ != Need::kNone}}});
}

// The view's own line has said it already if the suspension was for that kind of fault.
void Readmission::report_obstacle() {
  const View& view = *context_.view;
  const Rank self = context_.self.rank;
  const std::optional<BadPath> path = proof_->obstacle();
  if (!path || !reported_.insert(path->fault).second) return;
  context_.count("proof_failed");
  const std::optional<BadPath>& known = view.state(self).bad_path;
  if ((known && known->fault == path->fault) ||
      view.layout().ranks_of(view.layout().node_of(self)).front() != self) {
    return;
  }
  context_.host.log(describe_failed_proof(view, self, *path));
}

}  // namespace holdfast::core
