# A snapshot never ends while some node freezes for a second every few seconds

Rank: 3. Status: open. Tests: `cases.noise.short_freezes_starve_snapshot`.

**Found by** a model testing freezes and repair, at 3d83c52e.

**How it showed.** A save that takes 10.6 s had not ended after 37 s, with one freeze every 2.6 s. Each node froze once, and none died. Freezes of 0.5 s did not do it.

**Cause**, read. Only a range's primary keeps its cut, and `PartCollector::collect` begins again if any range changes its primary.
The fix of bug 79 made it go on trying, but it keeps none of the work. So a save needs one spell with no failover anywhere in the job.
