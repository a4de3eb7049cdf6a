# A job of three nodes does not serve again if a node is cut off and its spare is then lost

Rank: 2. Status: open. Tests: `cases.operator.returning_node_is_ended_though_job_needs_it`.

**Found by** a model that tried to break the fix of bug 469, which caused it.

**Cause.** The replaced node ends its ranks as soon as it reads the roster. If the spare is lost before its rank has joined, two nodes are left, which can neither serve nor take a snapshot. Both still hold all data.

The fix of bug 469 stays, as one cut was enough for that bug, and this one takes two faults. No fix was tried. `scontrol requeue` resumes the job from its newest snapshot, and loses all since.
