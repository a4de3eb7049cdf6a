# The default budget exceeded a limit that containers shared, or Slurm's, and ranks were killed

Rank: 2. Status: fixed. Tests: `users.default_budget`, `config.Memory`.

**Found by** a model testing memory limits.

**Cause.** Ranks were counted by address against the least limit alone. Slurm's variables were not read, and the floor ignored all limits.

**Fix.** Each limit is divided among the ranks under it. See [default-budget](../default-budget.md).

**Test.** At b9d89b05 three nodes of 256 MiB get budgets of 31 GiB in all.
