# An ensemble with `--requeue` that has lost nodes and blocks is never requeued, and idles on its nodes

Rank: 2. Status: fixed. Tests: `cases.launching.ensemble_with_lost_blocks_is_never_requeued`.

**Found by** a model testing copies and fragments, at 1a94ae0c.

**How it showed.** Five of twelve nodes lose power, and there is no spare. `launch` wants to save and then requeue. The save cannot succeed, as 8+4 blocks lack fragments. For that case `launch` requeues unsaved after five failures, but only if the store is unsound. The ranges have all been repaired, so it tries for ever. (The script names the dead to `recover` only so that each try fails at once, not after a minute.)
Promise: docs/slurm.md, "`--requeue` requeues the job ... when it cannot go on without a spare" (docs/slurm.md).

**Cause** (read; the control agrees): add_health in tools/batch/supervisor.cpp takes `is_sound` from the ranges alone, and SaveErrands::on_saved never gives up on a sound store. Control: the store has no blocks, so it is saved and requeued.

**Fix.** A store is sound only if `Safety::is_usable`, which counts blocks.

**Test.** The case fails at 1a94ae0c, and passes with the fix.

**Cost.** One survey a round while a requeue waits for its save.
