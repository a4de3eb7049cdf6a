# A healthy rank stays suspended, as its proof of speed never completes

Rank: 3. Status: fixed. Test: `sim.SlowNodes.OneUnusuallyFastPeerKeepsNoRankFromReturning`.

**Found by** a search of seeds; one in 4,500 showed it.

**How it shows.** Rank 7 is still suspended 120 s after all faults were healed. It keeps asking two restarted ranks for tests of speed, and answers their probes, but never asks to return.

**Cause.** Traced in seed 52029987. To return, a node had to keep up with each of four controls. One examiner reached one control at memory speed, 70 GB/s against the links' 3, and so failed every node.

**Fix.** It takes two far faster controls to keep a node out, as it does to suspend one. For a node that is also late one is still enough: on links of
2 Mbit/s a second trial put off its next try, and in 2 seeds of 24 it returned after over 6 s (simulated).
