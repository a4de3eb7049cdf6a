# A rank 0 that its heir had started the job without made the restarts start empty

Rank: 1. Status: partly fixed. Tests: `cases.respawning.absent_rank_0_forgets_store_without_trace` (expected to fail), `cases.respawning.absent_rank_0_makes_restarts_start_empty`, `cases.respawning.absent_rank_0_forgets_closed_store`, `cases.respawning.absent_rank_0_forgets_unrecorded_store`, `cases.respawning.next_store_of_first_rank_0_is_not_new`.

**Found by** a model testing [the heir](../heir-of-rank-0.md), which caused it. It was in no release. It is [bug 494](494-absent-rank-makes-restarts-start-empty.md) again, for rank 0.

**How it showed.** Rank 0's node hung in `open`. The others started, saved, died and were restarted. Rank 0 woke, and began an empty store with no message.

**Cause.** A gathering rank in its first life took that as proof that the launcher had had no store. That held only while every launch needed rank 0.

**Fix.** If most ranks are restarts and the store on record has not finished, the start is that of a dead store. Whoever chooses goes by rank 0's count of restarts, and no longer by its own.

**Second fix.** The first spared a store that had finished or lost its record, as rank 0 might be at its program's second `open`. A model reading it showed that this took missing evidence for permission.
Now rank 0 marks each store that it has been in, in its first life too, and its process remembers the last. Only that lets a start among restarts begin anew. With no record, the mark must be that of the newest snapshot's store, and the snapshot sealed.

That was not enough by itself, by reading: the woken rank 0 still held the registrations of the others' first lives, and could count those. So it begins again if its meeting is gone after it has named an heir, or if a new store is on record.

**The limit,** as for a restarted rank 0. A store that has left neither a record nor a snapshot cannot be told from none.

**Reopened.** The launcher knows that a store had opened, and could tell its restarts. Any such rank would then forbid an empty start. That has not been tried.
