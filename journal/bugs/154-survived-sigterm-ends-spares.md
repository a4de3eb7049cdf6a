# A SIGTERM that the ranks outlived ended the spares

Rank: 2. Status: fixed. Tests: `cases.launching.survived_sigterm_ends_spares`.

**Found by** a model testing the operator's tools.

**How it showed.** After `scancel --signal=TERM`, a lost node found no spare.

**Cause.** Every task took SIGTERM for the job's end.

**Fix.** A few tasks ask Slurm, as they did before, and raise a flag if the job is ending. The others end on that flag, or the script's. A rank that fails within five minutes of the signal is still not respawned.

**Cost.** None is known.
