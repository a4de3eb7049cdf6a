# A rank 0 that woke beside its heir's store took the series from it

Rank: 2. Status: partly fixed. Tests: `cases.series.woken_rank_0_ousts_its_heirs_store`.

**Found by** a model testing [the heir](../heir-of-rank-0.md), which caused it. It was in no release.

**How it showed.** Rank 0's node hung after all ranks had arrived, and its heir launched the job. Rank 0 woke and removed that store's claim, so the job saved in a detached series,
from which no restart resumes by itself. Rank 0 then stayed in `open`.

**Cause.** A claim with the start's own directory counted as dead, as the start had proved that directory free. The proof was older than the heir's launch.

**Fix.** Rank 0 lists the claims, and ousts them only if its meeting is still in place afterwards. An heir replaces the meeting before it claims. A rank 0 that finds itself replaced begins again, and so joins as a restart.

**Left,** by reading. A rank 0 that hung just before its last look at the meeting publishes that again. If it wakes between the heir's claim and the heir's record, it still ousts the claim. The job then says that it saves apart.
If it hung within that look, and the heir's store has since died and lost its record, it may also count the others' first lives, as in [bug 4160](4160-absent-rank-0-makes-restarts-start-empty.md). Neither has a test.
