# A crash soon after a silence stopped its ledger task for up to 30 s

Rank: 3. Status: fixed, and never released. Tests: `sim.LedgerCrashes.ASecondTryDoesNotWaitForASilentChassis`, `sim.SilentHolder.IsReplacedAtOnceOnlyNearACrashAndWithNoHolderToSpare`.

**Found by** the model that wrote [second tries](../failed-tasks.md), in `holdfast demo`.

**Cause.** A second try runs only on a rank that all its ranges can spare. With four copies, a silent chassis leaves no such rank, and repair kept the silent ranks' places for 30 s.

**Fix.** A range that cannot lose another member does not wait for a rank that fell silent within 30 s of some process's exit, before or after. The ledger is unchanged.
Only the last option was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Let the second try run | A bad task then takes ranges below the floor |
| Stop waiting only in the dead rank's ranges | The next owner needs a spare holder in all its own ranges |
| Stop waiting in every range after a death | One crash copies a paused chassis's data, even where five copies leave a spare holder |
| Never wait in a range with no spare holder | With four copies, every short pause starts a copy |
| Count only deaths after the silence | A crash is noticed sooner than a power loss just before it. A quick restart, or an exit that hands over, need not show as a death |
| **Any exit near the silence, in ranges with no spare holder** | Kept. It costs one pass over the ranks for each view. A drain counts as an exit too |

| | Before | After |
|---|---|---|
| `holdfast demo`, 16 ranks; one run each, side by side on three busy cores | 91 s | 69 s |
| Its late tasks that were refused | 0 | 1 |
| Its longest stall of a plain call | 256 ms | 264 ms |
| Simulated, six seeds: from the crash to the second try | 28 s in five | Under 5 s in all |

**Left.** A second try that is still waiting 30 s after the last exit, as in a long repair, can be held up by a new silence.
