# With one part, a replaced writer overwrote acknowledged steps

Rank: 1. Status: fixed. Tests: `cases.checkpoints.one_part_zombie_overwrites`, `recipes.CheckpointLives.TwoLivesNeverMix`.

**Found by** a model testing the ensemble calls.

**How it showed.** A paused member woke and went on putting into its successor's series, with no `Conflict`.

**Cause.** Checkpoints of one part recorded no writer, since one part cannot mix and Tidewater relied on that.

**Fix.** The exception is gone. Tidewater, whose ranks all compute the same bits, repeats a put that ends in `Conflict`. The unit test fails on the
old code.

**Cost, limits and options.** A program that opens a handle for each put now restarts the model each time, which takes a few more small calls.
