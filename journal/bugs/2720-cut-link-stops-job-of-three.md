# With three nodes up, one cut link makes most keys unavailable, while `status` says SAFE

Rank: 2. Status: open. Tests: `cases.links.cut_link_stops_job_of_three`.

**Found by** a model testing the detours round bad links.

**How it showed.** Gets and puts of the rank that reaches both ends still failed 31 s after the cut, in 2 of 2 runs, and in 1 of 1 with five nodes of which two had crashed (50 of 60 keys; `status` then says DEGRADED). The control passed. It also shows if only large packets are dropped, and at 1a94ae0c.

**Cause.** Read, not traced. A write needs all three nodes, so `Disputes::harm_of` lets neither end go. Rounds have only `WayRound::kComplaint`, so they never take the hop, and the primary does not move to the node that reaches both.
