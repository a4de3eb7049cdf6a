# A put that is repeated through another rank never goes on from its pieces

Rank: 3. Status: open. Tests: `cases.coding.put_repeated_by_other_rank_starts_afresh`.

**Found by** the model that fixed [bug 2451](2451-put-repeated-by-new-guest-starts-afresh.md), of which it is the rest.

**How it shows.** Four ranks of a node with 80 Mbit/s put the same 24 MiB in turn, and all fail. A task that is run again as a guest goes on only once it draws the same gateway twice within 30 s.

**Cause.** Only the process that made the first try, and its gateway, know the name that was drawn for those bytes.

**Tried, and undone.** A name from a keyed hash of the bytes, under the job's secret (9c17d8a3). The case passed, and each put of 8 MiB took 0.8 ms more.
But a digest has room for only 31 such bits. Two values of one process, which now differ for certain, could then be confused, and a put would store the other's bytes. That is worse than beginning afresh.
