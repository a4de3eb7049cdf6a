# Six freezes of half a second kept three nodes out for 20 s each, and the job rewrote all its blocks

Rank: 3. Status: fixed. Tests: `cases.noise.short_freezes_rewrite_all_blocks`, `sim.ShortFreezes`, `sim.KeptOutKeepers`, `sim.ABlockOnFewerKeepers`.

**Found by** a model testing freezes and repair, at 3d83c52e.

**How it showed.** Three of 16 nodes each froze twice, never two at once. The job repaired 1,226 MB in a store of 313, though nothing was lost.
On 48 nodes that each froze every 10 s, it sent 10 GB for 1 GB of data.

**Cause.** A relapse cost a long probation and tests that filled links, however short both silences were. And rewrites did not count keepers that were suspended but ran.

**Fix.** See [short freezes](../short-freezes.md). The [scoreboard](../scoreboard.md) measures it in `freezes-48`.
