# A life that resumed from an outdated step, and died in its first, cost the next life a `Conflict`

Rank: 3. Status: fixed. Tests: `recipes.CheckpointLives`, `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** `holdfast sim ensemble`, with seed 51 of the first 240.

**How it showed.** An old life finished a step after its successor had looked. The successor put some parts and died. The third life
began with a part that the second had left, and was told that its processes had resumed from different steps.

**Cause.** The fix of [bug 88](088-members-resume-apart.md) took the newcomer for a slow starter of the second life.

**Fix.** If more handles have looked than the model has processes, they are of two lives, and those with the other step are replaced. The check of every
order no longer excuses a refusal of a new life.

**What failed.** Always taking it for a restart discarded acknowledged parts in programs with no barrier, which is [bug 84](084-suspension-taken-for-restart.md).
