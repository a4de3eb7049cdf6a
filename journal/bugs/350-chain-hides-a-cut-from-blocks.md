# With one link cut that a range's chain does not use, its large puts failed for good

Rank: 2. Status: fixed. Tests: `cases.links.cut_link_fails_large_puts_for_good`.

A model testing the core cut a primary from the follower that lies opposite it in the chain. All 17 puts of 200 KB failed, and nobody was suspended.

**Cause.** A follower says directly that it has a block, and that word was lost. Only a direct round makes the primary suspect a follower, and a busy range's rounds all went by chain.

**Fix.** A block that is held up makes the next round a direct one. One end is then suspended as for any cut, and none of 67 puts failed.

**Cost.** One direct round for each block that has waited 0.4 s for a follower.
