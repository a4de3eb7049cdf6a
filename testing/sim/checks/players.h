#pragma once

#include "testing/sim/cluster.h"

// Who has every write of a range whose holders may have been benched.
namespace holdfast::sim {

// By the newest lineup that any running voter or notary has. Without one, the holders.
Members players_of(Cluster& cluster, RangeId range);

// Whether so many processes have ended that the others cannot tell who the players were.
bool is_in_doubt(Cluster& cluster, RangeId range);

// Throws Violation unless the players of the round's lineup have all that it calls committed.
void check_lineup(Cluster& cluster, const Process& sender, const Append& round);

// Throws Violation unless a survivor could find out that `benched`, which lacks an acknowledged
// write, must not lead, and the write is on a quorum.
void check_bench(Cluster& cluster, RangeId range, Member benched);

}  // namespace holdfast::sim
