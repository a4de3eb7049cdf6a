#include "testing/sim/checks/one_way_out.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/flow/timing.h"
#include "testing/sim/describe.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

constexpr int kFastestClock = 3;  // Of those that the faults give a rank.

}  // namespace

void OneWayOut::on_call(const Process& /*at*/, const Call& call, const Outcome* /*outcome*/) {
  if (call.op != Op::kRecover) return;
  const Recovery recovery = decode_value<Recovery>(call.value).value_or(Recovery{});
  declared_dead_.insert(recovery.dead.begin(), recovery.dead.end());
}

void OneWayOut::on_view(const Process& process) {
  const View& view = process.peer().view();
  const auto is_new = [&](Rank rank) { return view.state(rank).since == view.epoch(); };
  if (awake_at_.contains(view.epoch()) || std::ranges::none_of(view.suspended(), is_new)) return;
  std::vector<Span>& awake = awake_at_[view.epoch()];
  for (const Process& each : cluster_.processes()) awake.push_back(each.time_awake());
}

Span OneWayOut::waited_since(Epoch epoch) const {
  // A view that no process has ended a step with was followed at once by another.
  const auto then = awake_at_.upper_bound(epoch);
  if (then == awake_at_.begin()) return Span::max();
  const std::vector<Span>& awake = std::prev(then)->second;
  Span longest{};
  for (const Process& each : cluster_.processes()) {
    const Span before = each.index() < awake.size() ? awake[each.index()] : Span{};
    if (each.live()) longest = std::max(longest, each.time_awake() - before);
  }
  return longest;
}

void OneWayOut::on_end(const Process& process) {
  const View& view = process.peer().view();
  for (const Process& worker : cluster_.processes()) {
    if (!worker.live() || worker.finished() || worker.peer().replaced()) continue;
    const bool is_news = worker.member() > view.member(worker.rank());
    if (is_news ? !view.is_of_this_era(worker.member().incarnation)
                : !view.is_current(worker.member()))
      continue;
    if (!is_news && !view.is_up(worker.member()) &&
        (declared_dead_.contains(worker.rank()) ||
         waited_since(view.state(worker.rank()).since) >= kExpectedBack / kFastestClock)) {
      continue;
    }
    throw Violation("one way out",
                    fmt::format("{} ended the job while {} works", describe(process.member()),
                                describe(worker.member())));
  }
}

void OneWayOut::on_way_out(const Process& process) {
  const View& view = cluster_.view();
  const Member self = process.member();
  let_go_.insert(self);
  if (cluster_.ended() || process.peer().replaced()) return;
  // The user's recovery may have gone back to a view from before the hand-over.
  if (view.has_abandoned(process.peer().view().epoch())) return;
  const auto fail = [&](std::string_view why) {
    throw Violation("one way out", fmt::format("{} was let go {}", describe(self), why));
  };
  if (view.is_seated(self)) fail("with a seat");
  for (const RangeId id : view.ranges_of(self)) {
    if (!process.failed()) fail(fmt::format("with a copy of range {}", id.value));
    const auto stays = [&](Member who) { return !let_go_.contains(who); };
    const auto had_stayed = [&](Member who) { return who == self || stays(who); };
    if (view.range(id).first_among(stays) > view.range(id).first_among(had_stayed)) {
      fail(fmt::format("with the last copy of range {}", id.value));
    }
  }
}

}  // namespace holdfast::sim
