# If all ranks die within a second, and one restart rejoins before the last has died, the job does not resume

Rank: 2. Status: open. Tests: `cases.snapshots.staggered_deaths_never_resume`.

**Found by** a model that tried to break the fix for bug 53.

**How it showed.** One rank reached the bad step a second before the others, under `run --respawn`. The job then waited, or failed once the program gave up.
With deaths spread over 0.3 to 0.6 s, 5 of 11 jobs did so. No answer is wrong, and the snapshots stay.

**Cause.** The early restart keeps the store alive, without a council. The other restarts can neither join it nor replace it.

**Not yet tried.** The launcher could end the survivors once it knows that some range has lost every holder, and the job would then resume as in bug 53.
It must not do so sooner, as `holdfast recover` can otherwise save more than the snapshot has. Until then, end the job and start it again, or requeue it.
