# With three nodes up, one cut link makes most keys unavailable, while `status` says SAFE

Rank: 2. Status: fixed. Tests: `cases.links.cut_link_stops_job_of_three`, `sim.Faults/LastingCut.CallsWorkWhereNeitherEndCanBeSuspended`.

**Found by** a model testing the detours round bad links.

**How it showed.** Gets and puts of the rank that reaches both ends still failed 31 s after the cut, in 2 of 2 runs, and in 1 of 1 with five nodes of which two had crashed (50 of 60 keys; `status` then says DEGRADED). The control passed. It also shows if only large packets are dropped, and at 1a94ae0c.

**Cause.** Read, not traced. A write needs all three nodes, so `Disputes::harm_of` lets neither end go. Rounds have only `WayRound::kComplaint`, so they never take the hop, and the primary does not move to the node that reaches both.

**Fix.** A rank that complains of a cut weighs its own complaint, as the council will. If neither end can go, its rounds and copies for that node take the detour, and their answers do too.
[detours.md](../detours.md) has the options.

**Test.** The case now ends within seconds, also with `--five`. The simulator's test has five kinds of bad link, and one or four ranks a node. Its cut fails without the fix.

**Cost.** Such a link's rounds cross the network twice. The job can lose no node meanwhile, as before.
