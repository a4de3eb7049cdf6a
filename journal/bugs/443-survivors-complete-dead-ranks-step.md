# Survivors that shared out a killed rank's part made a step whole with its old part

Rank: 1. Status: fixed. Tests: `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model testing the clients, in a model without `resume`. e3f1ec6 has it too.

**Cause.** A writer that read a neighbour's part as well as its own counted as polling, and a step of pollers was doubted only if some other process had looked.

**Fix.** Reading some other parts is no longer an exception. A step that follows a writer's look does not become whole if one of its writers is a dead rank.

**Cost.** Ranks that poll get `Conflict` for the steps that a killed fellow had put ahead of them.

Guests that read no part or all can still mix, which is [bug 191](191-rollback-with-halo-mixes.md). A guest that has finished without closing looks dead too ([323](323-polling-guests-taken-for-dead.md)).
