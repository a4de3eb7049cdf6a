# On another host, `status --watch` never ends if the job is killed

Rank: 2. Status: fixed. Tests: `cases.calls.status_watch_outlives_killed_job`.

**Found by** a model testing the fixes of endings and guards.

**How it showed.** It still ran 45 s after all ranks were killed, in 2 of 2 runs. It failed at once on the job's machine in 2 of 2, and at 1a94ae0c in 2 of 2.

**Cause.** New with the fix of bug 2042. `read_unless_ended` repeats without limit while no rank answers, also when every port refuses, and only the ranks' machine can prove that they have exited.

**Fix.** While no rank answers, the watcher dials up to 32 ranks every 20 s. If none accepts and most refuse, the job has ended, and its record says how. A time limit would have brought bug 2042 back.

**Test.** With the fix the case exits with 0, with and without `--control` (one run of each).

**Cost.** A firewall that rejects all of the watcher's connections ends the watch with 1. Nodes that all vanish in silence still look like a cut.
