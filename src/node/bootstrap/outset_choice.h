#pragma once

#include "node/bootstrap/start_context.h"

// One rank chooses what the job starts from, but its node's view of the files never decides alone.
// Every rank registers how far it sees the series go, and the chooser must see as far. The chooser
// is rank 0, unless that cannot read: then it asks a deputy.
namespace holdfast::core {

OutsetAnswer answer_outset_question(StartContext& start, const OutsetQuestion& question);

// For each of rank 0's directories, the rank that sees furthest there. Rank 0 comes first.
SeriesExtents furthest_extents(const std::vector<Registration>& ranks);

// A rank that would save where rank 0 does, if possible on another node than those of `asked`.
std::optional<Rank> next_deputy(const std::vector<Registration>& ranks,
                                const std::vector<Rank>& asked);

// Whether `rank` would restore and save what rank 0 would.
bool may_choose_for(const Registration& zero, const Registration& rank);

}  // namespace holdfast::core
