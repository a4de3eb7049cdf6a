# A wait ended `Unavailable` in a calm job

Rank: 3. Status: fixed. Tests: `cases.calls.wait_for_a_block_is_unavailable`, `cases.calls.waits_through_hops_are_unavailable`, `sim.Waits.OneWhoseBlockArrivesAtItsTimeoutTimesOut`, `sim.Waits.ThroughAnyNumberOfHopsTheyTimeOut`.

A model testing the core found two ways.

**A block at the timeout.** The pull had the wait's timeout as its deadline, and a late pull is `Unavailable`. Now the wait ends by its own timer, as a timeout, and the receiver does not take that for overload.

**Three hops.** Each hop made a held wait queue behind the one that was upstream, which doubled the time until "not yet". That word now comes from a plain read, which no hop holds (bug 104). Letting a wait join the request that is upstream was rejected, as its answer may be a value from before an erase.

Both simulated tests fail on the old code. A third checks that waits through three hops wake within 20 ms at any moment of their cycle. A wait's deadline, when `retry_for` extends it, also sets a timer now.
