# Once the command's file was replaced, `launch` could neither save its job nor restart anything

Rank: 1. Status: fixed. Tests: `cases.launching.upgrade_under_a_job_stops_launch`.

**Found by** accident: a build relinked `holdfast` while a case ran. An upgrade of the installation under a long job does the same.

**How it showed.** `cannot run ".../holdfast (deleted)"`. The job ran into its time limit unsaved, and each node that took over failed in turn.

**Cause.** `launch` runs itself to save the job and to start servers and members. It took its path from `/proc/self/exe`, whose text then names no file.

**Fix.** On its own host it runs `/proc/self/exe` itself once the path no longer leads there. That is also the version that the job runs, so the wire formats agree.

**Considered.** Always doing so. Every server would then be listed as `exe`.

**Test.** The case restarts a member, which is quicker than waiting for a time limit. Its first two forms never reached a save, and the third passed on the old code, as a member's other tasks printed the line that it looked for.

**Cost.** None. A step that `srun` starts after the upgrade runs the new file.
