# A node that was cut off ended the whole job, unsaved, when Slurm suspended the others

Rank: 1. Status: fixed. Tests: `cases.operator.cut_off_node_ends_suspended_job`.

**Found by** a model testing the operator's tools. e3f1ec6 has it too.

**How it showed.** With `--lost-after 3`, it took over from the silent supervisor, found every node lost, and posted an exit code. The others read that when they were resumed.

**Cause.** Without a store, silence on the noticeboard was enough. A supervisor that reaches neither the store nor Slurm stands down, but only after 14 s.

**Fix.** While the store does not answer, a supervisor judges no node silent until Slurm has said that the job runs.

**Cost.** After all ranks have died, a lost node may be replaced up to 5 s later.
