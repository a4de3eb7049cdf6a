# One examiner that always failed a healthy rank kept it suspended

Rank: 3. Status: fixed. Tests: `sim.StuckJob.*Examiner*`.

**Found by** a search of seeds. In 8 of 32,000 a rank was still suspended 120 s after all faults were healed. We traced two.

**Cause.** Two nodes must pass a rank's speed, and it turns to other nodes after 16 asks. It stays with the same ones while none passes it, as further trials would only delay healthy nodes.
But each failure erased the record of passes. So an examiner that failed it twice between two passes of the other made it seem that none did.

| Seed | Why one examiner always failed it |
|---|---|
| 10^15+60001784 | Their connection gained only 5 MB/s in each trial, and reached 55 MB/s, against the controls' 200. That suggests a low TCP threshold after losses |
| 2×10^15+1015353 | The examiner had moved to a spare. The simulator leaves such a rank on its old node's port, so it reached its only control at 70 GB/s |

**Fix.** The rank remembers whether anybody has passed it since it last changed examiners. It still needs two passes with no failure between them.

After that, 2 seeds in 42,500 still failed. In both, each of the two examiners had a control that it reached at over 40 GB/s, again through a moved rank. So a rank that nobody passes now also changes examiners,
after 30 s. They measure their controls again by then anyway.
