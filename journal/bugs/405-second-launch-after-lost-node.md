# After a node was lost in a script's first `launch`, its second never started

Rank: 2. Status: fixed. Tests: `cases.launching.second_launch_fails_after_lost_node`.

**Found by** a model testing the operator's tools.

**How it showed.** `srun` said "Requested nodes are busy" for 300 s, and `launch` failed.

**Cause.** A step that has lost a node never completes, and keeps its processors. The next also asked for the lost node.

**Fix.** The ranks' step always has `--overlap`, as those of members had. The lost node is left out by the fix of [bug 402](402-second-launch-uses-drained-node.md). That alone would
not cover a spare that died while idle. Nor did both together: see [bug 411](411-second-launch-waits-for-dead-spare.md).

**Cost.** The ranks no longer wait for a step that the script runs in the background, and share its processors.
