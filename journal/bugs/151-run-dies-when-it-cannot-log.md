# `run` died, with all ranks, when it could not write a line

Rank: 1. Status: fixed. Tests: `cases.launching.run_dies_when_it_cannot_log`.

**Found by** a model testing the operator's tools.

**How it showed.** With its errors piped to `head -1`, the death of one rank ended the job.

**Cause.** SIGPIPE, or the exception of bug 144.

**Fix.** As for bug 144.

**Cost.** None is known.
