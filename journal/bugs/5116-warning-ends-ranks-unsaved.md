# Ranks with no handler died of a warning SIGTERM, unsaved

Rank: 1. Status: partly fixed. Tests: `cases.launching.warning_ends_untraced_ranks_unsaved` (expected to fail), `cases.launching.warning_ends_ranks_unsaved`.

**Found by** a model fixing [bug 5100](5100-slurm-ends-job-unsaved.md).

**How it showed.** `scancel --signal=TERM`, or `--signal=TERM@120`, ended every rank after the hold. The snapshot lacked 346 acknowledged writes in one run.

**Cause.** Slurm said that the job runs, so no save was due.

**Fix.** A rank that waits only to die of the signal shows that to its task. If that is so on most nodes, the job is saved and ended.

**The limit.** A program whose own handler exits has chosen to, and must close a store that saves itself. Where `ptrace` is forbidden, the rank gets the signal only after the hold, so nothing shows.
