# Puts of steps below the kept ones are OK, and are erased before they return

Rank: 1. Status: fixed. Tests: `cases.checkpoints.lower_steps_are_dropped_with_ok`, `recipes.SavedModel.AStepBelowTheKeptOnesIsRefusedAndAKeptOneIsReplaced`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** Promise: checkpoints.h and docs/checkpoints.md: "The newest `keep` whole steps are kept", and "a restarted model goes on from its last whole step". checkpoints.h says that `latest` is the highest step, but no page says that a put may be OK and store nothing. For `wait` it says "OK once the handle's background puts have stored their parts".
A put may be refused, or its step must be readable right after it. With --control the second run's numbers go on from the first's. Needs NumPy.

**Cause** (read): `CheckpointRecord::make_whole` (src/recipes/checkpoint_record.cpp) keeps the highest numbers, so it drops the save that it has just made whole. `CheckpointWriter::finish` (src/recipes/checkpoint_writer.cpp) sees that the save is gone, and returns.

**Fix.** A put is `InvalidArgument` if `keep` higher steps are whole, before it stores anything. It is no `Conflict`: a model answers that by resuming, and would go on from the run that it has left.

**Test.** The case shows the fault at 1a94ae0c, and passes now, also with `--control`.

**Cost.** A model that put such steps, to no effect, now gets an error.
