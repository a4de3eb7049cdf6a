# After a restart on a node that the job already had, writes were acknowledged on fewer nodes

Rank: 1. Status: fixed. Tests: `cases.recovery.restart_on_used_node_lowers_the_floor`, `sim.Floor.IsNotLoweredByARestartOnANodeThatTheJobHas`, `membership.View.ARestartThatLeavesOneDomainServesOnlyReadsUntilARecovery`.

**Found by** the model that fixed [bug 260](260-one-death-costs-last-snapshot.md), by reading each place that sets the floor.

**How it showed.** In a job of three nodes, one rank was killed, and restarted on another's node. Puts then succeeded on two nodes, which two crashes would lose. The same held for domains.
The manual allowed fewer only in a job that began smaller, that ranks had left, or that was recovered.

**Cause.** The fix of [bug 43](043-restart-raises-floor-beyond-job.md) limited the floor to what the layout has, so that ranges could fail over again.

**Fix.** The floor stays. Lists may span just the nodes and domains that are left, and then refuse writes, as when ranks had to go. See [the decision](../only-recover-lowers-the-floor.md).

**Cost.** Such a job needs `recover`, or a restart on other hardware, before it takes writes.
