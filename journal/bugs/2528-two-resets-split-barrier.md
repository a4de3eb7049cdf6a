# Once resets have taken every range, barriers hang and a guest claims one task for ever

Rank: 2. Status: fixed. Tests: `cases.coordination.two_resets_split_barrier`.

**Found by** a model testing the clients and connectors.

**How it showed.** Half of eight ranks were lost, reset and restarted, and then the other half. A barrier in which one rank had waited since before the second reset did not open when all had arrived.
A guest's older handle got the same task from five claims in a row, with no lease to run out (4 of 4 runs; 0 of 3 in which the same half was lost twice).
In one run `resume(4)` was also accepted after `resume(5)` for all ten of ten models, where the control refused it for six.

**Cause.** `Crew::job` is the least generation at which any range was born, so it changes when the last of the first ranges is reset.
Barriers have it in their keys, and owners of claims and lives of checkpoints with the old one pass for those of a job that was restored from.

**Fix.** The view keeps the generation at which the job was launched, and nothing infers it from the ranges.

**Test.** The case showed the fault before the fix. It passes now, also with `--control`.
