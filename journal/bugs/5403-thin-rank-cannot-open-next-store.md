# A thin rank that closed one store and opened the next read a destroyed object

Rank: 2. Status: fixed. Tests: `cases.thin.thin_rank_cannot_open_next_store`.

**Found by** a model testing thin ranks.

**How it showed.** With no fault, `open` waited for all of `HOLDFAST_TIMEOUT` and failed. One message named "rank 239126". Other rounds took 4 s.

**Cause.** The rank found a storer of the old job, which answered and hung up in one turn of the loop. `Guest::use` had destroyed the search by then, and the wait went on reading it. The step to a storer of its own node lay outside the loop that looks for a job, so its failure was final.

**Fix.** The wait ends once the search is gone, and a new one begins. The step home is inside that loop, which also forgets the old job's notice of its end. Plain guests use the same code.

**Test.** The case passes with the fix. It needs a race, so it fails at f119590d only after some rounds.
