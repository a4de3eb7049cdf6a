# If one leaver is killed while they wait for the save, `leave` never returns in the others

Rank: 2. Status: fixed. Tests: `cases.leaving.killed_leaver_strands_other_leavers`, `sim.Leavers.GoThoughOneFailsWhileTheyWaitForTheSave`.

**Found by** a model testing the operator's tools.

**How it showed.** Four of six ranks left a job that saves itself, and one of them was killed 2 s later. Others had not gone after 40 s, in 3 of 3 runs and 0 of 3 controls. It passes at 1a94ae0c. It also showed in 4 of 24 random jobs whose servers got SIGTERM. The promise: such ranks wait up to 30 s.

**Cause.** A rank that dies before it confirms its departure counts for the floor for good, so the others must make that up. The third fix of bug 260 widened that window from milliseconds to between 5 and 30 s. The job is then open to [bug 2940](2940-crash-in-safe-job-of-leavers.md).

**Fix.** A leaver that waits says at once that it has seen the view in which it is leaving (`Departure::kWaiting`). The view confirms its departure if it is then suspended.

| Not chosen, by reading | Why |
|---|---|
| Confirm any leaver that is suspended | `recover` relies on a rank that the floor has stopped counting knowing that it is leaving |
| Confirm one that is proved dead | There is no proof once its node has lost power |

**Cost.** One more view for such leavers. One that is suspended for a moment no longer holds the floor and the council up for the rest of its wait.

**Since then** [only `recover` lowers the floor](../only-recover-lowers-the-floor.md), and a suspension confirms no departure that the floor needs: a pause would have stopped writes for good.
A leaver that is killed in its wait counts as any crashed rank. The view lets all others go but those that writes need, which in the case is one.
