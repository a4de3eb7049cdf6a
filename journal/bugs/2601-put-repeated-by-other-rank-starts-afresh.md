# A put that is repeated through another rank never goes on from its pieces

Rank: 3. Status: open. Tests: `cases.coding.put_repeated_by_other_rank_starts_afresh`.

**Found by** the model that fixed [bug 2451](2451-put-repeated-by-new-guest-starts-afresh.md), of which it is the rest.

**How it shows.** Four ranks of a node with 80 Mbit/s put the same 24 MiB in turn, and all fail. A task that is run again as a guest goes on only once it draws the same gateway twice within 30 s.

**Cause.** Only the process that made the first try, and its gateway, know the name that was drawn for those bytes.

**Not tried.** A name from a hash under a key of the job. Every put of a block would pay for that hash.
