# On another host, `status --watch` never ends if the job is killed

Rank: 2. Status: open. Tests: `cases.calls.status_watch_outlives_killed_job`.

**Found by** a model testing the fixes of endings and guards.

**How it showed.** It still ran 45 s after all ranks were killed, in 2 of 2 runs. It failed at once on the job's machine in 2 of 2, and at 1a94ae0c in 2 of 2.

**Cause.** New with the fix of bug 2042. `read_unless_ended` repeats without limit while no rank answers, also when every port refuses, and only the ranks' machine can prove that they have exited.
