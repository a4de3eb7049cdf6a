# With `--respawn`, a drained rank was restarted on the drained node after it had moved

Rank: 1. Status: fixed. Tests: `cases.respawning.drained_respawn_fails_finished_job`, `cases.respawning.drained_rank_respawns_on_its_node`.

**Found by** a model testing the operator's tools. It was never released.

**How it showed.** If that restart came first, it shut the spare's rank out, and went with the node. If it came later, it erased the mark that the spare's rank had opened, so `launch` failed the job and killed that rank as it wrote its results.

**Cause.** Only the drain's note kept a node from restarting a rank, and the move takes that note away.

**Fix.** A node reads the roster before it restarts a rank, and restarts none once its slot has moved, for whatever reason. The note goes only after that roster is posted, so the node finds one or the other.

**Cost.** None.
