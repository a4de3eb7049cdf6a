# A rank that reached only one or two nodes failed some of its own calls

Rank: 3. Status: partly fixed. Tests: `cases.core.half_cut_rank_fails_own_calls`.

It was a lead, and a model testing the core wrote the script. One node of 12 reaches only one other. After 30 s a sixth of its small gets still failed. No other rank's calls did.

**Cause.** Each call began on its usual link, though that was closed, and had time for only one or two detours.

**Fix.** While a rank is suspended, a call whose link is not open begins on any link that is. No route leads through a suspended rank, so none can loop. None of 340 gets then failed.
Doing that only for repeats had left 16 of 128 failing.

**What is left.** A block's first try still goes directly. The rank also returns every 6 to 14 s for 0.3 s, as its proof passes once no witness has answered for eight rounds.
One CI run then had 1 of 352 gets fail, with such a return among them, so the case is marked again. That the return was the cause is a guess.

**Cost.** A suspended rank's calls may take one more hop.
