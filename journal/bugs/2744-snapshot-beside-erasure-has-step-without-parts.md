# A snapshot that is taken beside an erasure has whole steps with no parts

Rank: 2. Status: fixed. Tests: `cases.checkpoints.snapshot_beside_erasure_has_step_without_parts`.

**Found by** a model testing the fixes for erasures and resets.

**How it showed.** With no fault, a snapshot was taken while a prefix with checkpoints was erased. In the restored job, 6 to 42 of 60 models resumed from a step with `Lost` parts, and did so again at the next try (3 of 3 runs, and at 1a94ae0c; 0 of 5 turns with the snapshot first).

**Cause.** Read. `erase_prefix` takes parts while the record of steps stands. The fix of bug 2527 mends that only when the erasure ends, which it never does for the restored job. `drop_broken_steps` checks parts only after a reset.

**Fix.** Parts and tallies wait for the erasure's second scan, as a ledger's pages do. So at no instant does a record list a step whose parts the erasure has taken, even if the erasing process dies.

**Cost.** One more scan to erase a prefix that has checkpoints. A snapshot that an earlier release took beside an erasure stays as it is: erase the prefix again.

**Runs.** The case passes 6 of 6 runs side by side, and with `--control`. It showed the fault at 20cf70d3.
