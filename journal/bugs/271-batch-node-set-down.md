# Slurm 22.05 and 24.11 end a job whose batch node is set down, and all since its newest snapshot is lost

Rank: 1. Status: fixed. Tests: `cases.launching.save_cut_short_goes_back_unasked`, `cases.launching.save_cut_short_starts_empty_unasked`, `cases.launching.save_cut_short_is_hidden_with_requeue_option`, `cases.launching.slow_write_is_cut_short_by_killwait`, `cases.launching.slow_save_is_cut_short_by_killwait`, `cases.snapshots.batch_node_set_down_loses_writes`, `cases.snapshots.batch_node_set_down_is_not_saved`, `cases.snapshots.small_job_is_not_saved_when_batch_node_is_set_down`, `cases.snapshots.ensemble_is_not_saved_when_drained_batch_node_is_set_down`, `cases.snapshots.closing_ranks_beat_save_when_batch_node_is_set_down`, `cases.snapshots.forwarding_wrapper_beats_save_when_batch_node_is_set_down`, `cases.snapshots.batch_node_set_down_where_slurm_signals_ranks`, `cases.snapshots.wrapped_ranks_die_where_slurm_signals_them`, `cases.snapshots.servers_close_where_slurm_signals_them`.

**Found by** a model testing the operator's tools, before the last release. A model that tried to break the first fix found the small job and the ensemble.

**How it shows.** After `scontrol update state=down` on the running batch node, the job fails within a second. It requeues itself, and resumed from its newest snapshot.

**Cause.** That node's `slurmd` kills the batch script and reports its end, for which the controller ends the job. `--no-kill` covers only nodes that are lost. Slurm 26.05 keeps the job.

**Fix.** The node that requeues the job also saves it, in the time that `KillWait` leaves. For that the store must still be there, and serve.

| Form | Fix |
|---|---|
| Ranks die of SIGTERM, or are `serve`, which closes | They get Slurm's signals through their task ([bug 620](620-ranks-miss-signals-under-cgroups.md)), which holds SIGTERM back until the save has ended |
| Ranks have a handler, and close | They get it at once, so that what the handler stores is saved too. `close` waits for the save |
| A wrapper passes SIGTERM on, or Slurm signals the ranks itself (`proctrack/linuxproc`, `SignalChildrenProcesses=yes`) | The rank [defers it](../deferred-sigterm.md) until its task ends the hold, and so does `serve`. Of those two settings only the first was run |
| Too few nodes are left to serve | A sealed save needs only one holder of each range. If the council is lost, the saver first runs `recover` |

**Cost.** A process with no handler dies of a warning SIGTERM 2 s later.

**What failed.** Closing on SIGTERM does not save, even with Slurm's default `KillWait` of 30 s (3 runs of 3). `close` waits those 30 s for a rank that was killed with its whole machine.
This file used to argue that no fix was possible for ranks that die of SIGTERM, as Slurm sends it to the ranks themselves. That was true only because `launch` had put them in its own process group.

**Since then** that save [seals the store first](../sealed-emergency-save.md). So it has every acknowledged write, and the job resumes from it unasked.

**The rest is closed by proof.** If the kernel cannot take the save in within `KillWait`, no store that acknowledges from memory can keep the writes: [bug 2035](2035-slow-save-is-cut-short-by-killwait.md) has the proof.
The job then fails, or goes back and says so if the user has agreed to that.
The runbook has the safe way to take that node out.
