# If one leaver is killed while they wait for the save, `leave` never returns in the others

Rank: 2. Status: open. Tests: `cases.leaving.killed_leaver_strands_other_leavers`.

**Found by** a model testing the operator's tools.

**How it showed.** Four of six ranks left a job that saves itself, and one of them was killed 2 s later. Others had not gone after 40 s, in 3 of 3 runs and 0 of 3 controls. It passes at 1a94ae0c. It also showed in 4 of 24 random jobs whose servers got SIGTERM. The promise: such ranks wait up to 30 s.

**Cause** (read, not proved by a fix). A rank that dies before it confirms its departure counts for the floor for good, so the others must make that up. The third fix of bug 260 widened that window from milliseconds to between 5 and 30 s. The job is then open to [bug 2940](2940-crash-in-safe-job-of-leavers.md).
