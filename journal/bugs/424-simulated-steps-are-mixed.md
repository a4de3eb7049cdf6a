# A restarted rank that was slow to call `latest` completed the step of the old life

Rank: 1. Status: fixed. Tests: `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** the simulator: `holdfast sim ensemble` reported a mixed step in about 1 seed in 100. The reports were of two kinds.

**"Parts from both sides of a restart" was real** (seeds 3832253, 4401020, 4404048 and 4405004 were traced), in models without `resume`. A rank was restarted, joined the job, and was paused. The others put
their parts. It then called `latest`, and put the last one.

**Cause.** A late look counted as a restart only if the job's count of restarts had risen since the others' puts, and only if it was the last look of all.

**Fix.** The count is taken at each writer's look, and every restarted writer is judged.

**What failed.** Dropping the count, so that any restarted rank which looks late begins a life. That stops a model with no barrier whose ranks had restarted before it began, and
`checkpoints_under_fire` failed.

**"Step N is mixed" was the check's own fault** (seeds 3831011 and 3831051). It reads part 0 again after the others, to see if the step was saved anew meanwhile, and compared only versions. Each
save has keys of its own, and the first writes to two ranges have the same version. It now compares the contents too.

**The check still finds mixes.** In seeds 1 to 100 it reported 43 when a new life kept the unfinished steps of the last, and 9 when no step was ever doubted. Both rules were broken on purpose.
