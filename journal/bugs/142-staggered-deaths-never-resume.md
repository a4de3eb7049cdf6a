# If all ranks died within a second, and one restart rejoined before the last had died, the job did not resume

Rank: 2. Status: fixed. Tests: `cases.respawning.staggered_deaths_never_resume`, `cases.respawning.staggered_deaths_under_launch`.

**Found by** a model that tried to break the fix for bug 53.

**How it showed.** One rank reached the bad step a second before the others, under `run --respawn`. The job then waited, or failed once the program gave up.
With deaths spread over 0.3 to 0.6 s, 5 of 11 jobs did so.

**Cause.** The early restart keeps the store alive, without a council. The other restarts can neither join it nor replace it.

**Fix.** `run` and `launch` restart the survivors too (`tools/launcher/dead_store`), and the job resumes as in bug 53. They do so only if every rank has been restarted in this launch,
the waiting ones do not answer, there is a snapshot, and `holdfast recover` would need `--accept-old-values`. Otherwise an operator can save more than the snapshot has.

**What failed.** The first version asked the survivor for its view. Under `launch` the others died before the job's record listed it, so nothing could reach it.
Rank 0 has then proved the store dead and is gathering a new one, which the launcher takes as proof.

**Cost.** In that state an operator can no longer choose `recover --accept-old-values` over the snapshot.
