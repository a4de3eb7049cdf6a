# On NFS, tasks do not see that the job is being saved, and let their ranks die

Rank: 1. Status: fixed. Tests: `cases.launching.nfs_hides_save_flag_in_large_job`, `cases.launching.slow_look_at_save_flag_ends_hold`, `cases.launching.slowly_raised_save_flag_comes_after_hold`.

**Found by** a model reviewing the emergency save for large jobs. The tests use a preloaded library. It was not run on real NFS.

**How it showed.** A task held SIGTERM for 2 s, and longer only if it saw a flag on the noticeboard by then. Ranks died during the save, and the job resumed without acknowledged writes.

**Cause.** There were three:

- An NFS client remembers that a name was missing until it opens the directory, and the look at a flag did not open it.
- A task looked once in a tenth of a period, which is the whole 2 s at 4,000 nodes.
- A timer ended the hold, whether or not a look had been answered, or the flag had been created.

**Fix.** Each look opens the directory first. A missing flag no longer ends a hold. That takes evidence that no save is due: a flag that says so, or a round that the supervisor has made since the signal.
Slurm kills the script before it signals the tasks, and no node takes over during a hold. With no evidence either way, the hold ends after 20 s.
The notes on stranded and restarted ranks are read in the same way. The cases fail before and pass after.

**Cost.** A SIGTERM that is only a warning waits for the next round, which is up to 10 s at 2,000 nodes. With a hung file system or supervisor it reaches the ranks after 20 s instead of 2 s.
