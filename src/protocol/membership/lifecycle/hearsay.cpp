#include "protocol/membership/lifecycle/hearsay.h"

#include "protocol/flow/timing.h"
#include "protocol/membership/view/seating.h"

namespace holdfast::core {
namespace {

constexpr Duration kTimeToDeny = milliseconds(200);

}  // namespace

void Hearsay::hear() {
  if (verdict_at_ != kNever) return;
  asked_at_ = context_.now;
  verdict_at_ = context_.awake() + kTimeToDeny + slack_for(2, context_.slack());
  running_ = {context_.self};
  for (const Member seat : context_.view->council())
    context_.send(seat, Probe{stamp_of(asked_at_)});
}

void Hearsay::on_probe_answer(Member from, Time sent, const ProbeAnswer& answer) {
  if (verdict_at_ != kNever && sent >= asked_at_ && !answer.ended) running_.insert(from);
}

Time Hearsay::tick() {
  if (verdict_at_ == kNever) return kNever;
  if (context_.awake() < verdict_at_) return context_.now + (verdict_at_ - context_.awake());
  const std::vector<Member>& seats = context_.view->council();
  const auto runs = [&](Member seat) { return running_.contains(seat); };
  believed_ = static_cast<size_t>(std::ranges::count_if(seats, runs)) < majority_of(seats.size());
  if (!believed_) context_.count("end_denied_by_council");
  return verdict_at_ = kNever;
}

}  // namespace holdfast::core
