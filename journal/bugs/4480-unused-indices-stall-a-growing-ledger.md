# A worker that died in a large finish stalled a growing ledger

Rank: 2. Status: fixed. Tests: `GrowingLedger.ManyUnusedIndicesHoldNoTaskUp`.

**Found by** a model testing the ledger that grows.

**How it showed.** A guest was killed in a finish with 20,000 children. With a lease of 2 s, four idle workers had not taken its task over when two runs were stopped, after 50 s. With the fix, two runs ended all 20,202 tasks in 21 and 23 s.

**Cause.** The reserved indices were 2,500 pages that are never marked as done. A watcher read eight pages between pauses of 500 ms, so one round would take 156 s. Each look for the end also read all of them again.

**Fix.** A watcher passes pages that have no task without a pause. Once the ledger is sealed, a process forgets the leading pages that are at rest, since only a task on an earlier page could fill them.

**Cost.** While such a gap is behind an open task, or the ledger is unsealed, the few idle watchers read it in each round.
