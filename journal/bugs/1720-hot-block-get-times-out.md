# A get of a hot block sometimes timed out in a healthy job

Rank: 3. Status: fixed. Tests: `sim.HotBlocks.ReadersNeverWaitForEachOther`, `sim.HotBlocks.ADistantReaderIsNotReferredAgainAndAgain`,
`transfer.BlockEnds.AReaderServesOnlyThoseThatWereReferredAfterIt`. Release 0.5.0 has it too.

    holdfast bench --ranks 64 --gets 1 --value-size 1MiB --skew 0 --in-flight 4 --keys 128 --seconds 2 --warm-up 0.5 --copies 3

**Found by** [the comparison with Valkey](../performance-0.6.0.md), on 32 cores. In about one run in three, one to three of some 45,000 gets ended `Unavailable` after 1.6 s.
It also happened with coded blocks. No answer was wrong. In runs without an error the slowest get took 0.3 to 0.4 s, while p99 was 0.04 s.

**Cause.** Two readers waited for each other. The primary referred B to A. Before B asked, A finished and got the block again, and was referred to B, which had a second get of it under way.
B then took A's new get for the old one. Each answered the other's probes, so neither seemed silent. After 0.27 s a reader that is behind asks the primary for a place, which explains the 0.3 s.
That does not help if both are on one node, if the primary has no place, or if it has forgotten the block's name.

**Fix.** The primary numbers a block's referrals. Until a reader has the whole block, it serves only those that were referred after it, so there can be no cycle.
The others ask the primary again. A distant reader is then too late more often. So after two failures a reader pulls from the primary, if one of its two places is free.

| Simulated: 18 shapes of up to 32 ranks, one of them 5 ms away | Slowest get, s |
|---|---|
| Before | 1.6 in one shape, 0.31 in another, and at most 0.17 in the rest |
| Numbered referrals | 0.21 |
| **That, and the primary after two failures** | 0.13 |

The second rule has the primary send a very hot block up to a third more often.

| Not built | Why |
|---|---|
| Give up any source that has no bytes after 0.25 s | A cycle would still cost that long |
| Follow the newest referral | Pieces on their way would be sent twice, and a lost answer leaves the cycle |
| Pass a token along the sources, to find real cycles only | It is a second protocol, and saves one round trip |

On 32 cores the command then had an error in none of 12 runs, and release 0.5.0 in 2 of 12. That is too few to prove the fix.

**Left.** The slowest get there still takes up to 0.4 s, so the cycle was not the only cause of that. A reader that is 60 ms away spends most of its time on dials to new sources.
It still ran out of time in one of those 18 shapes, against three before.
