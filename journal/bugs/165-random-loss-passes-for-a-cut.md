# A node that lost packets at random was now and then suspended as cut off

Rank: 3. Status: fixed. Tests: `sim.Seeds/LossyLinks.RandomLossIsTakenForNeitherACutNorAWrongMtu`.

**Found by** the simulator. The test passed on its three seeds and failed 4 of 40, and an unrelated change made one of the three fail.

**Cause.** A path counted as losing nothing if no small probe took 150 ms, as TCP's timer takes 200. But probes are 50 ms apart, and the
next one shows the gap, so lost probes came through in 100 ms.

**Fix.** An answer that is 40 ms slower than the best counts as delayed, and more than one in eight of those rule a complaint out. The same
40 seeds now all pass, and the false complaints in them fell from 14 to 1.
