# Ranks died during the emergency save if their node saw the job's end before its save

Rank: 1. Status: fixed. Tests: `cases.launching.late_save_flag_ends_holds`, `cases.launching.nfs_hides_save_flag_in_large_job`.

**Found by** the second case, which failed in 2 of 16 runs, and in 0 of 24, on four crowded cores. It is the rest of [bug 3642](3642-nfs-hides-the-emergency-saves-flag.md).

**How it showed.** The batch node was set down. Within 0.5 s, ranks died on nodes that had not asked Slurm themselves, and the save never ended.

**Cause.** Three nodes ask Slurm, and the first to raise `requeued` saves. The others raised `ending` at once. A task that saw `ending`, but not yet `requeued`, took the missing flag for permission and ended its hold.
That order was inferred from which nodes died, and when. The first case forces it, and fails in the same way.

**Fix.** While a save is due, only the saver raises `ending`, after the save.
