# A takeover that was dropped, as `renew` said that the task was finished, holds up later ones

Rank: 3. Status: fixed. Tests: `cases.coordination.dropped_takeover_holds_up_next_ledger`.

**Found by** a model testing the fixes for copies, blocks and second tries.

**How it showed.** In five nodes, a rank takes over a slow task, gets false from `renew`, and goes on to other work. An owner in the next ledger is killed. Its task was not taken within 20 s in 3 of 3 runs; a longer run measured 60 s. It was taken in 3 of 3 controls, and at 1a94ae0c.

**Cause.** A takeover after a lease now enters the job's list of second tries. `Ledger::renew` renewed the entry even when it answered false, and the rank's next `claim` does not remove it. Every other rank then got `kAfterOthers`, until its own handle had seen the entry for 60 s or the lease, whichever is longer.

**Fix.** A renewal that finds the task finished leaves the list. The case then passed in 3 of 3 runs. A claim that is dropped with its task unfinished still counts until it expires, as its rank may be running it.

**Cost.** One more change of the list, in such a renewal.
