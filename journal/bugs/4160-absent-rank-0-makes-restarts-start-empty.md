# A rank 0 that its heir had started the job without made the restarts start empty

Rank: 1. Status: partly fixed. Tests: `cases.respawning.absent_rank_0_makes_restarts_start_empty`.

**Found by** a model testing [the heir](../heir-of-rank-0.md), which caused it. It was in no release. It is [bug 494](494-absent-rank-makes-restarts-start-empty.md) again, for rank 0.

**How it showed.** Rank 0's node hung in `open`. The others started, saved, died and were restarted. Rank 0 woke, and began an empty store with no message.

**Cause.** A gathering rank in its first life took that as proof that the launcher had had no store. That held only while every launch needed rank 0.

**Fix.** If most ranks are restarts and the store on record has not finished, the start is that of a dead store. Whoever chooses goes by rank 0's count of restarts, and no longer by its own.

**Left.** If that store had finished, a rank 0 in its first life starts as `HOLDFAST_RESTORE` says, as it may be at its program's second `open`.

**Reopened.** If the heir's store has closed or lost its record, the woken rank 0 still starts empty among restarts, with no message: `cases.respawning.absent_rank_0_forgets_closed_store`, `cases.respawning.absent_rank_0_forgets_unrecorded_store`.
