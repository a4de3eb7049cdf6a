# 1290: A machine that keeps dropping packets is often found late

Rank: 3. Status: open. Test: `BadLinks.AMachineThatKeepsDroppingLeavesAsSlowAndNotAsSilent`, with 120 seeds in place of its three, and the machine's number taken modulo 8.

**Found by** a change to gets that altered the timing of its seeds.

**How it shows.** With walks turned off, 41 of 120 seeds fail. In 20 the machine is still up after 5 s, in 5 a node is suspended for silence, and in 25 a
chassis that then falls silent is not wholly suspended within 0.5 s. With walks at that load, 43 fail, the first seed among them.

**Cause.** Not known.
