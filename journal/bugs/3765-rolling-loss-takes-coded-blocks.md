# When five of 16 nodes lose power, one every 3 s, most coded blocks are lost, though whole copies would survive

Rank: 1. Status: open. Tests: `cases.noise.rolling_loss_takes_coded_blocks`.

**Found by** a model testing freezes and repair, at 3d83c52e.

**How it showed.** On links of 100 Mbit/s, 280 of 420 blocks were gone, and no small key. With four whole copies nothing was lost.
This is beyond the promises, and the loss is reported. No cure was tried: 31% of the nodes die, and the links cannot carry the rewrites in time.

**Cause**, read. `Rewrites::need_of` awaits silent keepers for 30 s, until two more crashes could lose a block. So the links idle until the third death.
The rewrites then need several times the lost bytes ([bug 3764](3764-lost-chassis-moves-all-blocks.md)), and the fifth death comes before they end.

The [scoreboard](../scoreboard.md) measures it in `rolling-loss`.

**Now** repair begins at the second death, and deaths 7 s apart lose nothing. At 6 s, 3 of 420 blocks were lost. At 3 s the primaries' links cannot carry the rewrites: see [repair.md](../repair.md#the-rolling-loss).
