#include "sim/departures.h"

#include <fmt/core.h>

#include "sim/describe.h"

namespace holdfast::sim {

void Departures::depart(const Ranks& ranks, Op op, Span absence) {
  for (const Rank rank : ranks) {
    Process& process = cluster_.process(rank);
    const bool another_works_on =
        std::ranges::any_of(cluster_.processes(), [&](const Process& other) {
          return other.rank() != rank && other.live() && !other.finished() &&
                 cluster_.view().is_current(other.member());
        });
    if (!process.live() || process.leaving() || !another_works_on) continue;
    cluster_.announce(fmt::format("{} {}", op == Op::kLeave ? "leave" : "close", rank.value));
    process.call({.op = op, .timeout = 24h}, [=, this, &process](std::optional<Outcome> outcome) {
      if (!outcome || process.dead()) return;
      if (outcome->status == Status::kOk) check_not_needed(process);
      cluster_.kill(process);
      if (absence == kForGood) return;
      cluster_.agenda().after(absence, [this, rank] {
        if (!restarts_stopped_ && cluster_.process(rank).dead()) cluster_.restart(rank);
      });
    });
  }
}

void Departures::check_not_needed(const Process& process) {
  const View& view = cluster_.view();
  const Member self = process.member();
  if (cluster_.ended()) return;
  if (process.leaving() && view.ranges_of(self).empty() && !view.is_seated(self)) return;
  for (const Process& other : cluster_.processes()) {
    // A restart that this rank has not heard of is in a race with the end of the job anyway.
    if (!other.live() || other.finished() || !view.is_current(other.member()) ||
        process.peer().view().is_dead(other.member())) {
      continue;
    }
    throw Violation("close", fmt::format("{} went without handing over, while {} still works",
                                         describe(self), describe(other.member())));
  }
  cluster_.note_end();
}

}  // namespace holdfast::sim
