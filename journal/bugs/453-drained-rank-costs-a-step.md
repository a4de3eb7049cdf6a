# After a drain, one writer's call of `latest` cost the step that the drained rank had put

Rank: 3. Status: fixed. Tests: `cases.checkpoints.drained_rank_costs_a_finished_step`, `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model that tried to break the fix of [bug 443](443-survivors-complete-dead-ranks-step.md), which caused it.

**Cause.** A drained rank counted as a killed one, whose parts the survivors may have gone back to share out.

**Fix.** Survivors all look before any of them puts. So a drained rank's part counts if some writer is a working rank that has not looked since its first put.

**Cost.** If all have, the put still ends `Conflict`. To excuse every drained rank would bring bug 443 back, as the others see it in `down_ranks` and take its work over.
