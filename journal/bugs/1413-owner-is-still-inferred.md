# A store that recorded no stage could still be taken for another of its batch job

Rank: 1. Status: fixed. Tests: `cases.series.side_store_prunes_first_stores_snapshots`, `cases.series.requeued_store_gets_its_side_stores_data`, `cases.series.failed_launch_loads_next_step`, `cases.series.cleared_folder_mixes_stages`, `Requeue.*`.

**Found by** two models in turn, comparing the choices of random batch scripts. It is what the first fix of bugs 1410 to 1412 left, and needs two stores of one batch job in one series.

| This store | Resumed from | Now |
|---|---|---|
| A requeued launch whose wrapper hides the `HOLDFAST_LAUNCH_` variables | An `srun` step | It learns its owner from a mark in `HOLDFAST_DIR`, and resumes from its own |
| A requeued launch that had failed before `open` | The step after it | The launch notes where the series stood at its exit, and starts as it is told |
| An unnamed launch, when the list of stages is lost | Another unnamed stage | It is refused, as it is with the list |
| Restarts with no record and no `launch` | An earlier step | `run` is an owner too. With none, they take only a store that died in their directory, or are refused |
| A program's store outside `HOLDFAST_DIR`, or one whose note was lost before its first save | The same program's store in another directory | It is refused |

**Cause.** Where the evidence ran out, the newest snapshot of the batch job was taken.

**Fix.** Whose a snapshot is has a third answer, "in doubt", which stops the launch and names the cure. [The design](../series.md#what-is-refused) lists those cases.

**Second fix.** A store and a side store that was restored from it counted as one, so the first resumed with the second's data. Nothing tells that from a program whose store moves on to another directory, so the launch is now refused.
The side store's saves could also prune the only sign of the first store. It now keeps the newest snapshot that its launch has saved from another directory. Both cases fail before and pass after.

**Cost.** One more snapshot is kept for such a launch. After a requeue it must be submitted again, unless `HOLDFAST_RESTORE` names the series.
