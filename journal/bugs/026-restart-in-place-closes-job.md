# The restart of the last working rank, on its own node, closed the job

Rank: 1. Status: fixed. Tests: `cases.leaving.restart_in_place_closes_job`, `membership.Close.WaitsForARestartThatHasClaimedItsRank`.

**Found by** a model testing membership.

**How it showed.** Four ranks waited in `close`, and the fifth was killed and started again. Their `close` returned at once, and the store
was gone.

**Cause.** A restart's claim carries its kernel's word that the old process has exited. The council waited for no rank that was gone, and
closed before the confirmation came.

**Fix.** The view notes when it last had reason to await a rank (`RankState::awaited_in`): a claim, a drain ([bug
32](032-drained-last-rank-is-success.md)) or a sighting ([bug 27](027-close-ends-job-under-working-rank.md)). The job waits 30 s from then,
whatever became of the old process. The case failed before and passes now.

**Cost.** A restart that dies between its two steps delays `close` by up to 30 s.
