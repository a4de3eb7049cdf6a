# Without Slurm, snapshots were readable by others despite the script's umask

Rank: 2. Status: fixed. Tests: `cases.hosts.remote_ranks_ignore_scripts_umask`.

**Found by** a model testing `launch` as a lab would use it.

**How it showed.** After `umask 077`, snapshots, events and output had the modes of the remote daemon's umask.

**Cause.** The orders had the script's variables and directory, but no umask.

**Fix.** Now [remote processes start as the script's children](../remote-processes-inherit.md).
