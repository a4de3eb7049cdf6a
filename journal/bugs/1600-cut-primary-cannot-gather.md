# Coded blocks stayed unreadable while their primary was cut off from many keepers

Rank: 2. Status: fixed. Tests: `sim.CutKeepers.*`, and the scenario `coded_bad_links`.

A model checking the promises cut one of 16 nodes off from 7 or 9 others, none of them its fellow holders. In all four runs, the blocks of its range were `Unavailable` for the whole 30 s,
both to itself and to ranks beyond the cut.

**Cause.** Calls go round a cut link, but fragments do not. The primary gathers for calls that come by hops, and it reached fewer than the 10 keepers that it needed. No write was held up,
so nobody was suspended.

**Fix.** A primary complains of the keepers that block a read, as it does of followers that block a write. The usual test of the path then suspends one end.
A cut that leaves enough keepers within reach suspends nobody. Relaying fragments would avoid the suspension, but needs a second way to move them.
