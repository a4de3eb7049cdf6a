# A put that is repeated through another rank never goes on from its pieces

Rank: 3. Status: fixed. Tests: `cases.coding.put_repeated_by_other_rank_starts_afresh`, `base.Digest.OnlyTheSameBytesInTheSameJobShareOne`.

**Found by** the model that fixed [bug 2451](2451-put-repeated-by-new-guest-starts-afresh.md), of which it is the rest.

**How it shows.** Four ranks of a node with 80 Mbit/s put the same 24 MiB in turn, and all fail. A task that is run again as a guest goes on only once it draws the same gateway twice within 30 s.

**Cause.** Only the process that made the first try, and its gateway, knew the name that was drawn for those bytes.

**Fix.** A put's block is named by a hash of its bytes under the job's secret (`name_by_bytes`), so all ranks and guests give the same name. That replaces `FailedPuts`. See [identity-by-likeness](../identity-by-likeness.md).

**Test.** The case was expected to fail until the fix. The second rank's try now succeeds.

**Cost.** Each put of over 128 KiB reads its bytes once more. That took 0.8 ms for 8 MiB, beside 1.2 ms for copying them. A repeat no longer pays for Poly1305.
