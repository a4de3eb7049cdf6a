# Guests that poll got `Conflict` if one had exited, or its gateway had failed

Rank: 2. Status: fixed. Tests: `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model that tried to break the fix of [bug 191](191-rollback-with-halo-mixes.md), which had brought this.

**Cause.** A writer's look and a guest that seemed dead were enough for a restart, with no successor in sight.

**Fix.** Some other process must have looked too.
