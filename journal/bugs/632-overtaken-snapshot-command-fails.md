# A `holdfast snapshot` that two periodic saves overtook failed, and blamed its path

Rank: 3. Status: fixed. Tests: `cases.snapshots.overtaken_snapshot_command_fails`.

**Found by** reading the code, and then reproduced by pausing the command.

**Cause.** Rotation removes a partial directory once the job has two newer snapshots.

**Fix.** A save that fails gives a later whole snapshot of the same store, if there is one. Numbers are drawn before the cut, so that has every write that this one had to have.
