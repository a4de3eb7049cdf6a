# Six freezes of half a second keep three nodes out for 20 s each, and the job rewrites all its blocks

Rank: 3. Status: open. Tests: `cases.noise.short_freezes_rewrite_all_blocks`.

**Found by** a model testing freezes and repair, at 3d83c52e.

**How it showed.** Three of 16 nodes each froze twice, never two at once. The job repaired 1,226 MB in a store of 313, though nothing was lost.
docs/recovery.md says that a silent node's copies are rebuilt after 30 s, unless it returns.

**Cause**, shown. `Readmission::next_probation` keeps a node that relapses within 20 s out for twice the time since its return, however short both silences were.
`Rewrites::need_of` then finds that two more crashes could lose a block, and does not await the keepers, though they run and answer.

**Tried.** With a probation of 0.5 s the freezes started no repair, and a node was out for 2.4 s. That ignores nodes that truly flap, and was not run against the tests.

The [scoreboard](../scoreboard.md) measures it in `freezes-48`.
