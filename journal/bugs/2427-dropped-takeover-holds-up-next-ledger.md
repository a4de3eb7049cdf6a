# A takeover that was dropped, as `renew` said that the task was finished, holds up later ones

Rank: 3. Status: open. Tests: `cases.coordination.dropped_takeover_holds_up_next_ledger`.

**Found by** a model testing the fixes for copies, blocks and second tries.

**How it showed.** In five nodes, a rank takes over a slow task, gets false from `renew`, and goes on to other work. An owner in the next ledger is killed. Its task was not taken within 20 s in 3 of 3 runs; a longer run measured 60 s. It was taken in 3 of 3 controls, and at 1a94ae0c.

**Cause.** A takeover after a lease now enters the job's list of second tries. `Ledger::renew` renews the entry even when it answers false, and the rank's next `claim` does not remove it. Every other rank then gets `kAfterOthers`, until its own handle has seen the entry for 60 s or the lease, whichever is longer.
