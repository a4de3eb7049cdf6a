# A restart of guests with several parts each went unnoticed, and a step was mixed

Rank: 1. Status: fixed. Tests: `recipes.CheckpointLives.TwoLivesNeverMix`, `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model testing the ensemble calls.

**How it showed.** Two guests with two parts each were killed in their first step. One of the next two completed it.

**Cause.** A restart of guests was inferred from more tickets than parts, which assumes one process for each part.

**Fix.** A handle that looked after another had put replaces it, if any ticket is silent or it has read that one's part. See [the
rule](../checkpoint-lives.md). The unit tests fail on the old code.

**Cost, limits and options.** The new process's puts are kept when the old parts go, since they were acknowledged. Lives that put their parts in
different orders are a case of their own: [bug 189](189-first-step-in-another-order.md).
