# A node that was cut off ended the whole job, unsaved, when Slurm suspended the others

Rank: 1. Status: fixed. Tests: `cases.launching.cut_off_node_ends_suspended_job`, `cases.leaving.cut_off_node_ends_job_suspended_after_close`, `cases.launching.lost_node_is_said_to_be_back`.

**Found by** a model testing the operator's tools. e3f1ec6 has it too.

**How it showed.** With `--lost-after 3`, it took over from the silent supervisor, found every node lost, and posted an exit code. The others read that when they were resumed.

**Cause.** Without a store, silence on the noticeboard was enough. A supervisor that reaches neither the store nor Slurm stands down, but only after 14 s.

**Fix.** A supervisor judges a node silent only once the store or Slurm has shown that the job runs while that node is quiet.

**What failed.** The first fix asked that only while the store was unreachable, so a finished store let the bug through. It also forgot a verdict when all ranks died, and said that the node was back. A model that tried to break it found both.

**Cost.** While no store runs, a lost node is noticed up to 5 s later, and not before Slurm answers.
