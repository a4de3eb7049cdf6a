# A rank that reaches only one or two nodes fails some of its own calls

Rank: 3. Status: open. Tests: `cases.core.half_cut_rank_fails_own_calls`.

It was a lead, and a model testing the core wrote the script. One node of 12 reaches only one other. After 30 s a sixth of its small gets still fail. No other rank's calls do.

**Cause, as read.** Each call begins on its usual link, and has time for only one or two detours. Nothing remembers the hop that worked.
The rank also returns every 6 to 14 s for 0.3 s, as its proof passes once no witness has answered for eight rounds.

**Tried.** Looking through all contacts for an open link, where the first few have none, left 16 of 128 gets failing, and was not kept.
