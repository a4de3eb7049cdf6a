# A node that had lost packets got healthy ones suspended when it returned

Rank: 3. Status: fixed. Tests: `sim.Seeds/BadLinks.NodesThatLoseAThirdOfTheirPacketsLeaveThoughARangeMustBeCopied`.

**Found by** the test of [bug 110](110-repeated-call-starves.md), whose fix brought it, when an unrelated change moved its seeds. It failed 3 of 24 seeds.

**Cause.** A suspended node went on counting its resent packets, on every link. Once it was back its busy links soon looked clean, and it complained of the others on their old counts.

**Fix.** A rank that is not up forgets its counts, as it forgot those of a peer that is not. All 24 seeds pass.

**Cost.** None is known.
