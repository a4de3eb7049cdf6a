# `srun holdfast launch` sometimes failed without naming the mistake

Rank: 3. Status: fixed. Tests: `cases.launching.launch_by_srun_hides_the_mistake`, `users.slurm`.

**Found by** `users.slurm`, which failed once in CI.

**How it showed.** The only message was Slurm's "Memory required by task is not available".

**Cause.** Only tasks other than the first refuse to run under `srun`. The first went on, could not start its own step, and its exit ended the others before they had spoken.

**Fix.** If it cannot start its step and has the variables of a task, it names that mistake too.

**Considered.** Refusing at once on those variables. A job inherits them from a task that submitted it, and must still run.

**Cost.** None.
