# `drain` said that a node could be switched off, while a rank that had restarted on it held copies

Rank: 1. Status: fixed. Tests: `cases.leaving.drain_passes_node_that_holds_copies`.

**Found by** a model that tried to break the fixes of this part. It came with the fix of [bug 50](050-drain-expels-ranks-from-spares.md),
and was never released.

**How it showed.** A supervisor restarted a drained rank in place, while the drain still waited for another.

**Cause.** The command watched only the processes that it had named at first.

**Fix.** With each view it adds any process that now runs on a named node, and asks the council again.
