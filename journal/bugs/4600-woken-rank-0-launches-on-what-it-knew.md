# A rank 0 that woke in its start launched an empty store on what it knew before

Rank: 1. Status: partly fixed. Tests: `cases.respawning.absent_rank_0_forgets_store_without_trace` (expected to fail), `cases.respawning.woken_rank_0_counts_first_lives`, `cases.series.woken_rank_0_launches_over_finished_store`, `bootstrap.OneJob.AMeetingThatWasReplacedNeitherReturnsNorLaunches`.

**Found by** a model reading the fix of [bug 4162](4162-woken-rank-0-ousts-its-heirs-store.md). The second form was found while reproducing the first.

**How it showed.** Rank 0's node hung in the `fsync` of the meeting that names its heir. The heir's store saved, died and lost its record. Rank 0 woke, and began an empty store with the restarts, with no message.
Or rank 0 hung just before its record, while a second rank 0 ran a store to its end. The first then opened empty, though the series had a snapshot.

**Cause.** Rank 0 read the meeting and then wrote it, in two steps. So its old meeting came back, and the restarts registered beside their own first lives, which had been counted.
And the record was granted over any store that had finished, even one that began after the outset was chosen.

**Fix.** The meeting is the right to launch; see [the journal](../heir-of-rank-0.md#the-meeting-is-the-right-to-launch).

**The limit.** A rendezvous and an all-gather still put their file back, and launch without it. They have no heir.

**Reopened.** Every kind of start could check its claim again before `open` returns. That has not been tried. The case shows only the remainder that this bug shares with bug 4160, and none shows the rendezvous.
