# A guest's scratch store used the job's series while `--respawn` restarted all ranks

Rank: 3. Status: fixed. Tests: `cases.series.scratch_store_saves_in_restarting_job`.

**Found by** a model that tried to break the fix of bug 763. That fix caused it, so it was in no release.

**Cause.** A job whose ranks had all exited counted as killed, though its launcher was about to resume it.

**Fix.** A launcher that restarts ranks holds a name on its machine. While it does, the job counts as silent, so `open` refuses to share its series.

**Rejected.** Making the new store private. The launcher may be about to give up, and the next job would then save nothing, as in bug 763.

**Cost.** Such an `open` fails, with an error that names both places, until the job answers again or its launcher has ended.
