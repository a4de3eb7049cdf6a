# A chain of jobs without `launch` resumed from an older snapshot without a word

Rank: 1. Status: fixed. Tests: `cases.series.chain_goes_back_unasked`.

**Found by** a model reading the launcher.

**How it showed.** A store was killed after a snapshot. The next job named the series in `HOLDFAST_RESTORE`, and read the old value.

**Cause.** Only `launch` looked at what the last store had left.

**Fix.** The rank that chooses the snapshot looks for a claim whose store has opened and has no sealed snapshot. It does so before it makes its own, which would remove the evidence. So such a job also no longer takes a paused job's series, unless it may go back.
