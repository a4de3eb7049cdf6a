# Heavy packet loss sometimes passes for a cut, and many cuts can take seconds to settle

Rank: 3. Status: fixed. Tests: `cases.links.loss_passes_for_a_cut`.

It was a known limit ([bad-paths.md](../bad-paths.md), [small-calls.md](../small-calls.md)): 35% loss was taken for a cut in 4 of 40 simulated seeds, and twelve cut pairs once took 8.8 s to settle. Nothing is lost by either; a sound node is suspended for a while.

The two pull against each other: more clean probes before a verdict mend the first and slow the second ([heard-by-nobody.md](../heard-by-nobody.md)). Since the fix of bug 165 all 40 seeds pass, and they are a test. Since that of bug 110 such a node is suspended for its loss. Twelve cut pairs now settle within 3 s in 160 of 160 simulated seeds.

**What was left.** The case puts the same loss on real processes, and did not show it in its one run. But loss between two domains is taken for a cut ([bug 521](521-loss-between-two-domains.md)).
And where all links of a simulated job lose 30%, about one run in two suspends a node for silence.

**Fix.** A third node vouches for the suspect only after 16 clean probes instead of 5, which 35% loss each way allows once in a million tries instead of once in 75. It sends each as soon as the last is answered, so a real cut is found no later.
