# After a restart in another domain, one crash left keys unavailable for good

Rank: 2. Status: fixed. Tests: `cases.recovery.restart_raises_floor_beyond_job`, `membership.View.ARestartThatLeavesOneDomainServesOnlyReadsUntilARecovery`.

**Found by** a model testing membership.

**How it showed.** The only rank of one chassis left, and was restarted in the other. After the next crash its ranges never served again,
with every rank up.

**Cause.** The floor still asked for two domains, and the job had one.

**Fix.** Each view limits the floor to what its layout has. `recover` stays safe, as it already asks for its flag after a move that the
survivors never saw. The case failed before and passes now.

**What was tried.** Keeping the floor that a leave had lowered, the finder's idea, would not cover a rank that crashed. It is also unsafe:
after a restart in place that the survivors never saw, two nodes could have taken writes that `recover` rules out.

**Cost.** If a later restart gives the job that hardware back, a write needs it again only once every list has been widened, as after `recover`. `status` says `DEGRADED` until then.
The simulator found that in seed 503497, and its check of lists now allows it in a job that has been short.

**Since then** [only `recover` lowers the floor](../only-recover-lowers-the-floor.md). Such a job still fails over, repairs and serves reads, but refuses writes until a recovery ([bug 3660](3660-restart-lowers-floor-unasked.md)).
