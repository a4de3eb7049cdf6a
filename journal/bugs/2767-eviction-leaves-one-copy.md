# `launch` evicts returned holders down to one copy, so one crash loses a range

Rank: 1. Status: fixed. Tests: `cases.launching.eviction_leaves_one_copy`.

**Found by** a model testing the fixes of how a job ends and resumes.

**How it showed.** The three holders of a range (three copies, links of 10 Mbit/s) were cut off for longer than `--lost-after`, and returned. Spares replaced two at once. When the third lost power 10 s later, three ranges had no copy up, in 5 of 5 runs and 0 of 3 controls. In two more runs the script crashed another of the three, and one copy was left. At 1a94ae0c two copies were left, in 3 of 3 runs. The promise: all returns after a cut, and a restart never weakens the job.

**Cause** (read, not proved by a fix). The second fix of bug 150. `review_old_ranks` evicts a node as soon as `Safety::can_lose` finds one other copy of each range, or no fragment to spare. It does not wait for repair.

**Fix.** An eviction counts as a crash. So a node is evicted only while no other is on its way out, and repair has nothing left to do.

**Test.** The case passes, also with `--control`.

**Cost.** The spares of several returned nodes wait for one repair each.
