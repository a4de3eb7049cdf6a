# A time limit that PBS or Flux had moved got no save

Rank: 3. Status: fixed. Tests: `cases.hosts.longer_pbs_limit_gets_no_save`, `batch.PbsOutput.MovesTheEndByTheTimeOfASuspension`.

**Found by** a model comparing Holdfast with the sources of outside systems.

**How it showed.** After the walltime was raised, the only save came before the old limit.

**Cause.** `launch` asked once.

**Fix.** It asks every minute, and again before it saves. PBS stops the walltime's clock in a suspension, so the time used counts too, less the two minutes by which that may lag. Only stand-ins were run.
