# A sealed store acknowledges a write that its last snapshot lacks, if a primary returns after its range is saved

Rank: 1. Status: fixed. Tests: `sim.SealedRange.HidesATailThatTheSnapshotLacks`, `sim.Seeds/EmergencySave.HasEveryAcknowledgedWrite`.

**Found by** the simulated test of [the sealed emergency save](../sealed-emergency-save.md), in 7 of its first 2,000 jobs.

**How it showed.** A primary was cut off with writes in its tail that no follower had. Its range was below the floor, so the snapshot read it from another holder.
The primary returned, led the range again and committed its tail. The writer then learned that its write had happened.

By reading, 3d83c52e has the same fault in the last snapshot of a job that closes. There the write must be a guest's, and the rank that returns must have finished, or it would lift the seal.

**Cause.** The seal refused new writes. But a settle and a get were still answered, and a range that serves again commits whatever its primary has inherited.

**Fix.** The view notes each range that has failed to serve at some time since the seal. Such a range answers only snapshots, until the seal is lifted. The write stays `Unknown`, and no get shows it.

**Cost.** In a sealed store, reads of such a range stay unavailable even after its holders have returned.
