# A rank that reached only one or two nodes failed some of its own calls

Rank: 3. Status: fixed. Tests: `cases.links.half_cut_rank_fails_own_calls`, `sim.BadLinksOfOneNode.OneThatReachesOnlyOneOtherStaysOut`.

It was a lead, and a model testing the core wrote the script. One node of 12 reaches only one other. After 30 s a sixth of its small gets still failed. No other rank's calls did.

**Cause.** Each call began on its usual link, though that was closed, and had time for only one or two detours.

**Fix.** While a rank is suspended, a call whose link is not open begins on any link that is. No route leads through a suspended rank, so none can loop. None of 340 gets then failed.
Doing that only for repeats had left 16 of 128 failing.

**A second cause.** A get still failed in 2 of 6 runs. The rank returned every 6 to 14 s for 0.3 s, as its proof passes once no witness has answered for eight rounds, and while it is up its calls begin on closed links.
It asked only partners that had answered, and the council, and it reached none of those.

**Its fix.** After four such rounds it asks the rank of another node that it heard from last. That one says that the partners answer, so the rank stays out. In 12 runs it never returned, and no get failed.

**Cost.** A suspended rank's calls may take one more hop. A block's first try still goes directly, and so loses up to half a second to a dial.
