# A task is set aside as crashed though its owner, a thin rank, has only lost its node's storers

Rank: 1. Status: fixed. Tests: `cases.thin.task_fails_though_its_thin_owner_lives`.

**Found by** a model testing [thin ranks](../thin-ranks.md).

**How it showed.** With `max_crashes=1`, both storers of a node were killed while one of its thin ranks ran a task. Every other rank's loop raised `TaskFailed`. The owner's `finish` then returned true.
With the default of 2 it takes one real crash before.

**Cause.** A lost node adds no entry to the view, so its thin ranks count as dead until another node has claimed them. Setting a task aside ends the loops, and cannot be taken back.

**Fix.** A task is not set aside for 3 s while one of its crashed owners is a thin rank whose exit nobody has proved. `close` gives them the same time. Taking the task over still needs no wait.

**Cost.** A task that crashes whole nodes fails 3 s later.
