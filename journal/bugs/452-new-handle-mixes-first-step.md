# A restart in the first step mixed it, if one survivor kept its handle and another opened a new one

Rank: 1. Status: fixed. Tests: `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model that tried to break the fix of [bug 440](440-second-look-drops-a-step.md), which caused it. e3f1ec6 has it too.

**Cause.** A writer counted as gone back only if it had read its part, which nobody can before the first whole step.

**Fix.** A look notes whether its process has freed a handle that looked and never put. If so, and another writer has looked since its put, the step is in doubt. The put that would complete it waits up to a second
for that writer to go on or to put again, and then all are refused. Writers that met at the store's barrier, or that both reopened before any put, are not doubted.

**Cost.** A model in which only some processes look through two handles, and another polls and then waits for them, gets `Conflict` at each start. The manual names the cures.
Survivors that all keep their handles are still [bug 191](191-rollback-with-halo-mixes.md), and so are those that had all reopened before the put.
