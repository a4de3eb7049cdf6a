# The save after a batch node is set down succeeds without the writes that are acknowledged after its instant

Rank: 1. Status: fixed. Tests: `cases.snapshots.writes_after_emergency_save_are_lost`, `cases.snapshots.handlers_and_guests_writes_miss_emergency_save`, `cases.snapshots.handlers_close_before_drained_batch_node_is_saved`, `cases.snapshots.refused_write_aborts_ranks_in_emergency_save`, `cases.snapshots.two_nodes_are_not_sealed_when_batch_node_is_set_down`, `cases.series.sealed_stage_is_taken_for_closed`, `sim.Seeds/EmergencySave.HasEveryAcknowledgedWrite`.

**Found by** a model reviewing the open bugs of rank 1. [Bug 271](271-batch-node-set-down.md) had listed it as a cost.

**How it showed.** With a quick disk, the job was saved in time and went on acknowledging writes until Slurm killed it. The requeued job read an older count, and exited with 0.
At 3d83c52e the first five cases lose 574, 85,332, 5, 10,335 and 45 acknowledged adds, in one run each.

**Cause.** It was an ordinary snapshot of one instant, in a store that still took writes.

**Fix.** Handlers of SIGTERM get 3 s. The store is then sealed for good, and saved as its last snapshot. See [the sealed emergency save](../sealed-emergency-save.md).

**Cost.** The save begins 3 s later, or a third of `KillWait` if that is less. For as long as a task holds SIGTERM, its ranks do not end.
