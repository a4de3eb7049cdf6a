#include "testing/sim/faults/departures.h"

#include <fmt/format.h>

#include "wire/codec.h"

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
                   if (outcome) exit(process, absence);
                 });
  }
}

void Departures::exit(Process& process, Span absence) {
  if (process.dead()) return;
  cluster_.kill(process);
  if (absence == kForGood) return;
  cluster_.agenda().after(absence, [this, rank = process.rank()] {
    if (!restarts_stopped_ && cluster_.process(rank).dead()) cluster_.restart(rank);
  });
}

void Departures::drain(const Ranks& ranks, Span absence) {
  absence_after_drain_ = absence;
  for (const Rank rank : ranks) {
    Process& process = cluster_.process(rank);
    if (!process.live()) continue;
    cluster_.announce(fmt::format("drain {}", rank.value));
    process.call({.op = Op::kDrain, .value = encode_value(Drain{{process.member()}})},
                 [](const std::optional<Outcome>& /*outcome*/) {});
  }
}

void Departures::on_view(const Process& process) {
  const View& view = process.peer().view();
  if (!view.is_current(process.member()) || !view.state(process.rank()).is_drained_out()) return;
  cluster_.agenda().after(1ms, [this, index = process.index()] {
    exit(cluster_.processes()[index], absence_after_drain_);
  });
}

void make_go(Cluster& cluster, Rank leaver) {
  // A later process of the rank may have been killed before it could join.
  Process* process = cluster.find(cluster.view().member(leaver));
  if (process == nullptr || process->must_go()) return;
  cluster.announce(fmt::format("leave {}, even if the floor needs it", leaver.value));
  process->call({.op = Op::kLeave, .argument = kMustGo}, [](const std::optional<Outcome>&) {});
}

}  // namespace holdfast::sim
