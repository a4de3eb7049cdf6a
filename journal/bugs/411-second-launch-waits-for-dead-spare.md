# After an idle spare had died, a script's next `launch` stood still for 300 s

Rank: 2. Status: fixed. Tests: `cases.launching.second_launch_waits_for_dead_spare`.

**Found by** a model that tried to break the fix of [bug 405](405-second-launch-after-lost-node.md). That entry named this case, and we had not run it.

**Cause.** `SLURM_JOB_NODELIST` still had the spare. `srun` started well on the nodes that were left, and `launch` waited for the spare's report.

**Fix.** `launch` asks Slurm for the job's nodes before it starts its step. It used to ask only after a step had failed.

**Cost.** One more request to the controller for each `launch`.
