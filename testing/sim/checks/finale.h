#pragma once

#include "testing/sim/checks/aftermath.h"
#include "testing/sim/faults/departures.h"

// Last tests of a job that has fully recovered. They throw Violation.
namespace holdfast::sim {

bool has_lost_ranks_to_a_drain(const View& view);

// Promise 1, after any amount of repair: destroys two nodes or a whole domain, whichever the job is
// large enough to outlive. No range may be lost, nor the council if the first one would have lived.
void strike_within_promise(Cluster& cluster, Injector& injector, Aftermath& aftermath, Dice& dice);

// A lookup finds the ranks that really are closest, whatever the buckets have been through.
void check_lookup(Cluster& cluster, Clients& clients, Dice& dice);

// All ranks call close, while one of them pauses, dies or is restarted, the whole job is frozen, a
// link is cut, or a firewall rejects connections. None may return before the rest call.
void close_job(Cluster& cluster, Injector& injector, Clients& clients, Dice& dice);

// One rank calls close and is paused while all others restart in turn. It must end nothing when it
// wakes. Returns false if the job does not suit that.
bool sleep_through_rolling_restart(Cluster& cluster, Departures& departures, Aftermath& aftermath,
                                   Dice& dice);

}  // namespace holdfast::sim
