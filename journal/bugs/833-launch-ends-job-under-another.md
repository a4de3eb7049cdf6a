# Of two launches side by side, one requeued or cancelled the job under the other, which lost its data

Rank: 1. Status: fixed. Tests: `cases.launching.launch_runs_beside_another`.

**Found by** a model that tried to break the fix of bug 749, whose error advised a directory for each launch.

**How it showed.** Near the time limit both saved. The small store was done first and requeued the job, which killed the save of the large one; that began again from nothing. And once the batch node was lost, the first to end cancelled the job while the other's ranks worked.

**Cause.** Each launch acts on the whole Slurm job.

**Fix.** A job has one launch at a time, whatever their directories. The manual has only ever described launches in turn, and the list of stages assumes them.

**Not built.** Launches could wait for each other before they requeue or cancel. But a requeue also follows a dead store or a lost member, from a supervisor on any node, and each of those would need the others' saves first.

**Test.** The first two scripts took two minutes, and cannot be set up now. The case checks the refusal, and fails without the fix. The control of bug 749's case now runs its launches in turn.

**Cost.** A script that ran launches side by side must run them in turn, or as two jobs. The rule holds on one host, so it does not stop a launch that is started on another node of the job.
