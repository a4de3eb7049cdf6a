#include "protocol/membership/lifecycle/farewells.h"

#include "protocol/flow/timing.h"

namespace holdfast::core {
namespace {

constexpr Duration kFarewellWait = milliseconds(250);
constexpr uint32_t kMaxNeighboursTried = 6;
constexpr uint32_t kMaxSuspendedTold = 16;
constexpr size_t kMaxKnowOfClose = 64;

}  // namespace

Grounds Farewells::grounds() const {
  return context_.view->closing() ? Grounds{Grounds::Kind::kView} : grounds_;
}

void Farewells::on_farewell(Member from, const Farewell& farewell) {
  told_at_ = std::min(told_at_, context_.now);
  if (know_of_close_.size() < kMaxKnowOfClose) know_of_close_.push_back(from);
  if (!farewell.is_answer) context_.send(from, Farewell{grounds(), /*is_answer=*/true});
}

void Farewells::on_link_lost(Member peer) {
  for (Walk& walk : walks_) {
    if (walk.awaited == peer) walk.give_up_at = std::min(walk.give_up_at, context_.now);
  }
}

void Farewells::advance(Walk& walk, bool forward) {
  const View& view = *context_.view;
  while (!walk.done) {
    if (walk.tried > 0 && std::ranges::count(know_of_close_, walk.awaited) > 0) break;
    if (context_.now < walk.give_up_at) return;
    if (walk.tried == kMaxNeighboursTried || ++walk.steps >= view.layout().size()) break;
    const Rank self = context_.self.rank;
    const Member next = view.member(forward ? view.ring().after(self, walk.steps)
                                            : view.ring().before(self, walk.steps));
    // Tell the nearest suspended ranks too. A paused one reads this when it wakes, even if all
    // others have exited by then.
    if (view.is_up(next) || walk.steps <= kMaxSuspendedTold) send_to(next);
    if (!view.is_up(next)) continue;
    if (walk.tried++ > 0) context_.count("farewell_passed_on");
    walk.awaited = next;
    walk.give_up_at = context_.now + kFarewellWait;
  }
  walk.done = true;
}

Time Farewells::tick() {
  advance(walks_[0], true);
  advance(walks_[1], false);
  Time next = kNever;
  for (const Walk& walk : walks_) {
    if (!walk.done) next = std::min(next, walk.give_up_at);
  }
  // Others may depend on this rank to pass the view down the buckets, which is the fast way.
  if (!context_.view->closing() && any_received() && context_.now < told_at_ + kFarewellWait) {
    next = std::min(next, told_at_ + kFarewellWait);
  }
  return next;
}

}  // namespace holdfast::core
