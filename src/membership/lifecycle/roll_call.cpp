#include "membership/lifecycle/roll_call.h"

#include "flow/timing.h"
#include "membership/view/seating.h"

namespace holdfast::core {
namespace {

constexpr Duration kFirstRoundAfter = milliseconds(500);
constexpr Duration kRound = seconds(1);
constexpr uint32_t kLeastAskedAtOnce = 64;

}  // namespace

void RollCall::start() {
  if (due_ != kNever) return;
  done_.resize(context_.layout().size());
  due_ = context_.now + kFirstRoundAfter;
}

void RollCall::stop() {
  done_.clear();
  nobody_left_ = false;
  unanswered_seats_.clear();
  due_ = kNever;
}

void RollCall::on_answer(Member from, bool finished) {
  std::erase(unanswered_seats_, from);
  if (finished) on_refused(from);
}

void RollCall::on_refused(Member peer) {
  if (!done_.empty() && context_.view->is_current(peer)) done_[peer.rank.value] = peer.incarnation;
}

bool RollCall::is_done(Member who) const {
  const View& view = *context_.view;
  return who == context_.self || view.is_dead(who) || view.state(who.rank).finished ||
         done_[who.rank.value] == who.incarnation;
}

bool RollCall::council_is_missing() const {
  const size_t seats = context_.view->council().size();
  return unanswered_seats_.size() + majority_of(seats) > seats;
}

void RollCall::ask_the_rest() {
  const uint32_t size = context_.layout().size();
  const uint32_t at_once = std::max(context_.settings.link_budget, kLeastAskedAtOnce);
  // All the ranks of a large job may be doing this, so one that still hears others skips most
  // rounds, at random.
  if (heard_in_round_ && context_.random() % size >= at_once) return;
  context_.count("roll_called");
  uint32_t asked = 0;
  for (uint32_t seen = 0; seen < size && asked < at_once; ++seen) {
    const Member who = context_.view->member({next_to_ask_++ % size});
    if (is_done(who)) continue;
    context_.send(who, Probe{stamp_of(context_.now)});
    ++asked;
  }
  nobody_left_ = asked == 0 || context_.host.job_has_ended();
}

Time RollCall::tick() {
  if (context_.now < due_) return due_;
  if (council_is_missing()) ask_the_rest();
  heard_in_round_ = false;
  unanswered_seats_ = context_.view->council();
  std::erase(unanswered_seats_, context_.self);
  for (const Member seat : unanswered_seats_) context_.send(seat, Probe{stamp_of(context_.now)});
  return due_ = context_.now + kRound;
}

}  // namespace holdfast::core
