# A rank that the job had started without made its restarts start empty

Rank: 1. Status: fixed. Tests: `cases.respawning.absent_rank_makes_restarts_start_empty`.

**Found by** a model that tried to break the fix of [bug 425](425-death-during-open.md), which caused it. It was in no release.

**How it showed.** One rank was cut off in `open`. The others started, saved a snapshot, died and were restarted. The cut ended, and the job began with an empty store and no message.

**Cause.** One rank in its first life was taken as proof that the launcher had had no store. That held only while every launch needed every rank.

**Fix.** A launch needs most ranks, and the proof takes half of them. Both rules are `may_be_absent`.

**Cost.** If most ranks, and not only all, fail before their first `open` and are restarted, the start is judged as that of a dead store: see [bug 53](053-respawn-starts-empty-store.md).
