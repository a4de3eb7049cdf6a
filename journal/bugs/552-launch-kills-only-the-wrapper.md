# `launch` killed only the shell of a rank that a wrapper script had started

Rank: 1. Status: fixed. Tests: `cases.launching.double_forked_rank_is_not_evicted`, `cases.snapshots.wrapped_rank_is_not_evicted`, `cases.snapshots.wrapped_rank_is_not_ended`.

**Found** by a model trying to break `launch`. With a wrapper that does not `exec`, bugs [142](142-staggered-deaths-never-resume.md) and [150](150-returning-node-beats-spare.md) were back:
a stranded rank kept the job from resuming, and a lost node that returned shut its spare's rank out.

**Cause.** A rank stays in its task's process group, so that Slurm's signals reach it however Slurm tracks processes. So `launch` killed only the process that it had started.

**Fix.** It stops that process and all its descendants, which it finds in `/proc`, and then kills them (`tools/system/process_tree.cpp`).

**Test.** Both cases fail before the fix.

**Second fix.** A program whose parent has ended, as after a double fork, is no descendant any more, and survived. Now each rank starts with a random name in its environment,
and processes of its group that have the name are killed with it. The first test fails at 1a94ae0c and passes now, in 1 of 1 runs each. A daemon that has also left the process group is not taken for a part of the rank.
