# A range whose other holders are behind a firewall can stay down, if no rank has memory

Rank: 2, as the loss is fixed and an outage is left. Status: open. Tests: `sim.LastCopies.AreReadThoughNoOtherRankHasMemoryForTheTail`, `cases.recovery.full_job_drops_firewalled_holders`, `sim.LastCopies.AnEraseOnAThinListSpoilsNoCopyBehindAFirewall`.

**Found by** a model testing copies and fragments, at 1a94ae0c.

**How it showed.** One crash lost an acknowledged put. That was of rank 1, and is fixed. The job's other nodes have no room for the range, as their programs have taken their memory. A firewall refuses connections to two of its three holders. The third goes on alone, and then dies. When the firewall is lifted the two are back with the value, which nobody has written or erased, but it was lost.
Promise: docs/guarantees.md (any two crashes), docs/guarantees.md (all returns if ranks were only cut off), the manual (no refused connection makes a rank give up its copies).
--control leaves the other nodes their memory.

**Cause**, at 1a94ae0c. Repair::thin_if_needed in replication/repair.cpp asks for a thin list without holders that are only taken for dead, with no proof that they are gone. View::relist in membership/view/view_lists.cpp keeps no reserve for them, as the range has no fillers.

**Fix.** A thin list takes erases, so keeping the dropped holders is not enough. While one of them may run, it is a reserve, and ranks without room join as fillers that keep only the log. [The decision](../copies-below-the-floor.md) has the options.

**Test.** The case fails at 1a94ae0c, as its finder ran it. It passed after the fix, with and without `--control`. The simulator's test failed on the sources of 1a94ae0c, and passes now.

**Cost.** Each round of such a range has up to two more followers. If no rank has the memory for a block in the tail, the range waits: [bug 2133](2133-block-in-tail-keeps-full-range-down.md).

**Open** only for that wait, in which nothing is lost. The first test shows it, and is expected to fail.
