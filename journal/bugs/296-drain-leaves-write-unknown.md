# A drain ended its rank's writes `Unknown`, in a healthy job

Rank: 3. Status: fixed. Tests: `cases.leaving.drain_leaves_write_unknown`.

**Found by** a model testing the core. It came with the fix of [bug 52](052-drained-rank-is-never-closed.md), and was never released.

**How it showed.** Writes that were under way ended `Unknown` at once, despite `retry_for`, and `settle` said only `Closed`.

**Cause.** The rank asked to be put out as soon as it had handed over, and hears no answers after that.

**Fix.** Once it has handed over, new writes end `Closed`. It asks to be put out when the open ones have ended.

**Cost.** A drain takes up to 2 s longer. A write to a range that is down for longer still ends `Unknown`, so that one range cannot hold a drain up.
