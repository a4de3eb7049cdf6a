# 1290: A machine that keeps dropping packets is often found late

Rank: 3. Status: fixed. Test: `BadLinks.AMachineThatKeepsDroppingLeavesAsSlowAndNotAsSilent`, with `HOLDFAST_TEST_SEEDS=200`.

**Found by** a change to gets that altered the timing of its seeds.

**How it shows.** With walks turned off, 41 of 120 seeds fail. In 20 the machine is still up after 5 s, in 5 a node is suspended for silence, and in 25 a
chassis that then falls silent is not wholly suspended within 0.5 s. With walks at that load, 43 fail, the first seed among them.

**Cause.** Its link was full too, which acquitted it unless two probes of one survey happened to stall. Until it went, its delays lengthened its peers' timeouts for the chassis.

**Fix.** TCP's counts choose the suspects: see [lossy-nodes.md](../lossy-nodes.md). Just before that, 10 of 200 seeds failed.
