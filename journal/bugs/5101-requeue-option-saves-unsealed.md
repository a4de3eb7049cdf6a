# `launch --requeue` saved, and then let the ranks write on until they were killed

Rank: 1. Status: fixed. Tests: `cases.launching.requeue_option_loses_last_writes`.

**Found by** a model reading the launcher.

**How it showed.** At each time limit. The snapshot lacked 209 acknowledged writes in one run, and the next run took it, as that option was consent.

**Cause.** The save before the requeue did not seal the store.

**Fix.** That save stays, as it finds a bad disk while the job can still go on. An emergency save follows it, and only then the requeue. So `KillWait` does not bound it: the case has `KillWait=0`.

**Cost.** Two saves. If Slurm refuses the requeue although the job allows it, the job ends, saved, with 143.
