# `launch` could not start its tasks in a directory whose name has a backslash

Rank: 3. Status: fixed. Tests: `cases.launching.backslash_in_directory_fails_launch`.

**Found by** a model testing the operator's tools, and reproduced by the one that fixed it.

**How it showed.** `srun: error: Could not open stdout file: No such file or directory`.

**Cause.** Slurm drops backslashes from the path in `--output`.

**Fix.** Such a path is given relative to the working directory, which Slurm leaves alone. If that has a backslash too, as with a `HOLDFAST_DIR` elsewhere, the error names the cause.

**What failed.** Doubling the backslash, on Slurm 22.05.
