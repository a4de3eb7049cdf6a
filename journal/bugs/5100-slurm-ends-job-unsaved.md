# Slurm's time limit, preemption, requeue and `scancel` lost the writes since the last snapshot

Rank: 1. Status: fixed. Tests: `cases.launching.time_limit_loses_last_writes`, `cases.launching.preemption_loses_last_writes`, `cases.launching.requeue_by_operator_loses_last_writes`, `cases.launching.scancel_loses_last_writes`, `cases.launching.interrupt_loses_last_writes`, `cases.members.scancel_changes_the_guide`.

**Found by** a model reading the launcher.

**How it showed.** Four ranks each put 50 keys a second, on Slurm 22.05. On f119590d, one run each, the snapshot lacked 4,858 acknowledged writes after the time limit, 190 after a preemption, 33 after `scontrol requeue`, 31 after `scancel` and 29 after SIGINT.

**Cause.** `take_sigterm` saved only if the job had lost its script, and never after 100 requeues.

**Fix.** Every end seals and saves; see [the decision](../save-at-every-end.md). The loss of the script now decides only the requeue.

**Cost.** A cancelled job ends about 3 s later, plus its save, and leaves a snapshot.
