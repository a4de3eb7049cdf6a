# A healthy rank stays suspended, as its proof of speed never completes

Rank: 3. Status: open. Test: `holdfast sim --seed 3867`, with the fix of [bug 1200](1200-second-try-waits-for-silent-ranks.md), which changes that seed's timing.

**Found by** a search of seeds; one in 4,500 showed it.

**How it shows.** Rank 7 is still suspended 120 s after all faults were healed. It keeps asking two restarted ranks for tests of speed, and answers their probes, but never asks to return.

**Cause.** Only partly known. Rank 10 passes it and rank 2 fails it, and `Proof` needs both. Why rank 2 fails it has not been found.
