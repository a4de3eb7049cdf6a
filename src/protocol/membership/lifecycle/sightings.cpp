#include "protocol/membership/lifecycle/sightings.h"

#include "protocol/flow/timing.h"
#include "protocol/membership/council/council_client.h"

namespace holdfast::core {
namespace {

constexpr Duration kSightingPeriod = seconds(1);
// Two reports fit in the time that the job waits, with some to spare.
constexpr size_t kPeriodsBetweenReports = kExpectedBack / kSightingPeriod * 2 / 5;

}  // namespace

void Sightings::await_restart(Member who) {
  context_.view->state(who.rank).is_drained_out() ? report(who) : on_heard(who);
}

bool Sightings::report(Member who) {
  const View& view = *context_.view;
  if (!view.is_up(context_.self)) return false;
  const RankState& state = view.state(who.rank);
  if (state.finished || std::max(state.since, state.awaited_in) > views_.front()) return false;
  if (!reported_.insert(who).second) return false;
  context_.count("suspended_rank_sighted");
  council_client_.request({.sightings = {{who, view.epoch()}}});
  return true;
}

void Sightings::tick() {
  if (context_.now < period_ends_) return;
  period_ends_ = context_.now + kSightingPeriod;
  views_.push_back(context_.view->epoch());
  if (views_.size() > 1 + kPeriodsBetweenReports) views_.pop_front();
  reported_.clear();
}

}  // namespace holdfast::core
