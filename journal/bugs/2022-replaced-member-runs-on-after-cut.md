# A member whose node was cut off runs on beside its successor, and the job ends with its old state and code 0

Rank: 1. Status: fixed. Tests: `cases.launching.replaced_member_runs_on_after_cut`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** Six members of one node each keep their state in a key, as in the runbook's own case. One node loses the network for 70 s, but not the file system. Its member starts again on the spare. When the node returns, the old member is never ended. It writes for the rest of the job, over its successor's final state. (A member that only uses checkpoints is stopped by Conflict. Nothing stops one that makes other writes.)
Promise: docs/slurm.md, and docs/slurm.md on a silent node: "If it returns, its old ranks are killed".

**Cause** (read; cuts of 45 s, or of a node without the member's srun, did end the old member): both tries to end it fall into the cut. cancel_steps_named in tools/batch/member.cpp runs `scancel` once, and Slurm gives that up. The node's own task kills only the member's srun (give_slot_up and follow_members in tools/batch/task_children.cpp), which leaves the tasks running. Nobody tries again later. Control: the node never returns.

**Fix.** The view has the latest start of each member that was restarted. A restart's gateway asks the council for that, and holds its calls until a view has it.
From then on gateways answer earlier starts with `Closed`, and ranges refuse their writes, as they do a replaced rank's. A write brings its range up to the writer's view, so none of the old start follows one of the new.
`launch` gives the start with the store's directory, so a member's calls to another store are not affected.

**Test.** The original script passed in 1 of 1 runs, and so did its control, on an unoptimized build. `Guest.IsShutOutOnceALaterLifeOfItsMemberHasMadeACall` needs no Slurm. No test isolates the refusal by a range.

**Cost.** One view for each restart of a member, which its first call waits for. A restarted member cannot use a store that has no council. Each request has one more optional field. None of that was timed.
