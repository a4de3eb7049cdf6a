# With `--members`, the program silently got an empty input

Rank: 3. Status: fixed. Tests: `cases.operator.members_get_no_input`.

**Found by** a model that tried to break the fix of bug 748.

**Cause.** The input reached the process that runs a member's `srun`, but not that `srun`.

**Fix.** Each `srun` gets it, from its start, and passes it on to all its tasks.
