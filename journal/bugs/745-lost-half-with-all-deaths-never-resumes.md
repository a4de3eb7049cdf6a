# After the loss of half the nodes and the death of the other ranks, `launch` moved ranks to spares, but the job never resumed

Rank: 2. Status: fixed. Tests: `cases.respawning.lost_half_with_all_deaths_never_resumes`.

**Found by** a model that tried to break the fix of bug 476.

**How it showed.** Each `open` waited until its timeout, and failed with "may still be running".

**Cause.** `open` takes a store for dead only if most of the ranks that its record lists as up refuse. The council had died before it could record the lost ranks as down, and they stay silent.

**Fix.** When `launch` moves ranks without a store that answers, it records them as down itself. It does that only if all others wait, and either are the majority or Slurm has taken the lost nodes out.

**Cost.** The write is tried once, so with a full `HOLDFAST_DIR` the restarts wait as before.
