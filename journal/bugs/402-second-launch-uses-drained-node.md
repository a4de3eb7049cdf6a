# A script's second `launch` put ranks on a node that had been drained

Rank: 3. Status: fixed. Tests: `cases.leaving.second_launch_uses_drained_node`.

**Found by** a model testing the operator's tools.

**How it showed.** `drain` said that n3 could be switched off. The script's next stage ran rank 3 there, with the spare idle.

**Cause.** Each `launch` began from `SLURM_JOB_NODELIST`, which still has drained nodes, and lost ones that came back.

**Fix.** When a launch ends it notes the nodes that it gave up, in the job's lasting folder. The next one of that run starts without them, as it does without a dead node.

**Cost.** With no spare, later stages have fewer ranks, even if the node has recovered.
