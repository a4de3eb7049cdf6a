# With `--members`, the program silently got an empty input

Rank: 3. Status: fixed. Tests: `cases.launching.members_get_no_input`.

**Found by** a model that tried to break the fix of bug 748.

**Cause.** The input reached the process that runs a member's `srun`, but not that `srun`.

**Fix.** Each task opens it. The first fix had `srun` forward it, which was [bug 832](832-large-input-harms-members.md).
