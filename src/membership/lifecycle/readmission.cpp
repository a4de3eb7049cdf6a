#include "membership/lifecycle/readmission.h"

#include "flow/timing.h"
#include "membership/council/council_client.h"

namespace holdfast::core {
namespace {

constexpr Duration kFirstHoldOff = milliseconds(500);
constexpr Duration kLongestHoldOff = seconds(8);
constexpr Duration kStrikeMemory = seconds(20);

}  // namespace

void Readmission::on_view() {
  const View& view = *context_.view;
  const Time now = context_.now;
  if (view.is_up(context_.self) ||
      (view.is_dead(context_.self) && view.has_handed_over(context_.self))) {
    ask_at_ = kNever;
    return;
  }
  const Epoch since = view.state(context_.self.rank).since;
  if (std::exchange(suspension_, since) != since) {
    context_.count("self_suspended");
    if (now >= strikes_lapse_) strikes_ = 0;
    ask_at_ = now;
    if (strikes_ > 0) ask_at_ += doubled(kFirstHoldOff, strikes_ - 1, kLongestHoldOff);
    ++strikes_;
    strikes_lapse_ = ask_at_ + kStrikeMemory;
  }
  if (ask_at_ != kNever && ask_at_ > now && must_hurry()) {
    context_.count("hold_off_waived");
    ask_at_ = now;
  }
}

bool Readmission::must_hurry() const {
  const View& view = *context_.view;
  // Nothing waits for a rank that is taken for dead: not repair, and not close.
  if (view.is_dead(context_.self)) return true;
  // A range keeps a suspended holder on its list only if it cannot serve without it.
  return !view.ranges_of(context_.self).empty();
}

Time Readmission::tick() {
  if (context_.now < ask_at_) return ask_at_;
  council_client_.request({.resumes = {{context_.self, context_.view->epoch(), must_hurry()}}});
  return ask_at_ = kNever;
}

}  // namespace holdfast::core
