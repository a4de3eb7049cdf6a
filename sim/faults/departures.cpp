#include "sim/faults/departures.h"

#include <fmt/format.h>

namespace holdfast::sim {

void Departures::depart(const Ranks& ranks, Op op, Span absence, uint64_t argument) {
  for (const Rank rank : ranks) {
    Process& process = cluster_.process(rank);
    const bool another_works_on =
        std::ranges::any_of(cluster_.processes(), [&](const Process& other) {
          return other.rank() != rank && other.live() && !other.finished() &&
                 cluster_.view().is_current(other.member());
        });
    if (!process.live() || process.leaving() || !another_works_on) continue;
    cluster_.announce(fmt::format("{} {}{}", op == Op::kLeave ? "leave" : "close", rank.value,
                                  argument == kAfterError ? " after an error" : ""));
    process.call({.op = op, .argument = argument, .timeout = 24h},
                 [=, this, &process](const std::optional<Outcome>& outcome) {
                   if (!outcome || process.dead()) return;
                   cluster_.kill(process);
                   if (absence == kForGood) return;
                   cluster_.agenda().after(absence, [this, rank] {
                     if (!restarts_stopped_ && cluster_.process(rank).dead())
                       cluster_.restart(rank);
                   });
                 });
  }
}

}  // namespace holdfast::sim
