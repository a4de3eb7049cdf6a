#include "membership/roll_call.h"

#include "membership/seating.h"
#include "membership/timing.h"

namespace holdfast::core {
namespace {

constexpr Duration kFirstRoundAfter = milliseconds(500);
constexpr Duration kRound = seconds(1);
constexpr uint32_t kRoundsUntilGone = kExpectedBack / kRound;

}  // namespace

void RollCall::start() {
  if (due_ != kNever) return;
  const uint32_t size = context_.layout().size();
  if (size <= context_.settings.link_budget) entries_.resize(size);
  due_ = context_.now + kFirstRoundAfter;
}

void RollCall::stop() {
  entries_.clear();
  lonely_rounds_ = 0;
  due_ = kNever;
}

void RollCall::on_answer(Member from, bool finished) {
  if (entries_.empty() || !context_.view->is_current(from)) return;
  entries_[from.rank.value] = {.finished = finished};
}

void RollCall::on_refused(Member peer) {
  if (!entries_.empty()) entries_[peer.rank.value].refused = true;
}

bool RollCall::is_missing(Member who, uint32_t rounds) const {
  const Entry& entry = entries_[who.rank.value];
  return who != context_.self &&
         (context_.view->is_dead(who) || entry.refused || entry.unanswered >= rounds);
}

bool RollCall::council_is_missing(uint32_t rounds) const {
  const auto& seats = context_.view->council();
  const size_t present =
      std::ranges::count_if(seats, [&](Member seat) { return !is_missing(seat, rounds); });
  return present < majority_of(seats.size());
}

bool RollCall::nobody_left_to_serve() const {
  if (lonely_rounds_ > kRoundsUntilGone) return true;
  if (entries_.empty() || !council_is_missing(kRoundsUntilGone)) return false;
  for (Rank rank; rank.value < entries_.size(); rank = rank.next()) {
    const Member who = context_.view->member(rank);
    const bool finished = who == context_.self || entries_[rank.value].finished;
    if (!finished && !is_missing(who, kRoundsUntilGone)) return false;
  }
  return true;
}

void RollCall::ask(Member who) {
  if (!context_.view->is_current(who)) return;
  ++entries_[who.rank.value].unanswered;
  context_.send(who, Probe{stamp_of(context_.now)});
}

Time RollCall::tick() {
  if (context_.now < due_) return due_;
  const View& view = *context_.view;
  ++lonely_rounds_;
  due_ = context_.now + kRound;
  if (entries_.empty()) return due_;
  if (council_is_missing(1)) {
    context_.count("roll_called");
    for (Rank rank; rank.value < entries_.size(); rank = rank.next()) ask(view.member(rank));
  } else {
    for (const Member seat : view.council()) ask(seat);
  }
  return due_;
}

}  // namespace holdfast::core
