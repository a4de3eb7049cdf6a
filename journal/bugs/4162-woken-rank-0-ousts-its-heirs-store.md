# A rank 0 that woke beside its heir's store took the series from it

Rank: 2. Status: fixed. Tests: `cases.series.woken_rank_0_ousts_its_heirs_store`, `cases.series.woken_rank_0_ousts_its_launching_heir`, `cases.series.woken_rank_0_takes_heirs_claim_on_full_disk`, `cases.series.woken_heir_ousts_later_store`.

**Found by** a model testing [the heir](../heir-of-rank-0.md), which caused it. It was in no release.

**How it showed.** Rank 0's node hung after all ranks had arrived, and its heir launched the job. Rank 0 woke and removed that store's claim, so the job saved in a detached series,
from which no restart resumes by itself. Rank 0 then stayed in `open`.

**Cause.** A claim with the start's own directory counted as dead, as the start had proved that directory free. The proof was older than the heir's launch.

**Fix.** Rank 0 lists the claims, and ousts them only if its meeting is still in place afterwards. An heir replaces the meeting before it claims. A rank 0 that finds itself replaced begins again, and so joins as a restart.

**Second fix.** Three ways remained, and each showed on real processes.

| Who hung, and where | What it did on waking |
|---|---|
| Rank 0, before its last look at the meeting | It published that again, and ousted a claim that the heir had made but not yet recorded |
| Rank 0, at its claim, on a full disk | It renamed the heir's claim, which came before the look at the meeting |
| The heir, at its claim | It ousted the store that restarts had launched, as only rank 0 looked |

Now a meeting that has gone is never put back ([bug 4600](4600-woken-rank-0-launches-on-what-it-knew.md)). And whoever gathers looks at the meeting after each listing of claims that it may end.
