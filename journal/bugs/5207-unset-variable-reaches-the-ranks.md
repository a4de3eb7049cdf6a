# Without Slurm, variables that the script had unset came back

Rank: 1. Status: fixed. Tests: `cases.hosts.unset_variable_reaches_the_ranks`, `cases.hosts.unset_variable_reaches_the_members`.

**Found by** a model testing `launch` as a lab would use it.

**How it showed.** A job was submitted with `HOLDFAST_RESTORE`, as by `qsub -V`. Its script unset that, to start empty. The ranks started from the snapshot, and exited with 0.

**Cause.** The script's variables were laid over those that the remote command gave.

**Fix.** Now [remote processes start as the script's children](../remote-processes-inherit.md). Members were mended too, for variables of any name.
