# A member that was paused before its first put mixed its part into its successor's step

Rank: 1. Status: fixed. Tests: `recipes.CheckpointLives.TwoLivesNeverMix`, `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model testing the ensemble calls.

**How it showed.** The woken process's first put completed the next life's step, or counted as a restart and fenced the live model.

**Cause.** Nothing recorded a look, so a handle that had not put could not be told from one of a later life.

**Fix.** Each look takes a ticket, the later ticket wins a part, and silent tickets keep a step from becoming whole. See [the
rule](../checkpoint-lives.md). The unit test fails on the old code.

**Cost, limits and options.** The same calls can come from one life and two pollers. That now ends in `Conflict`, unless the pollers open with
`keep=0`.
