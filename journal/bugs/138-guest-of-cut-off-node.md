# If a cut-off node has several ranks, a guest can still stay with one of them

Rank: 2. Status: open. Tests: `cases.calls.guest_stays_with_cut_off_node`.

**Found** by a model trying to break the fix of [bug 122](122-guest-of-cut-off-rank.md), in 5 of 5 runs. e3f1ec6 has it too. The guest's calls fail for as long
as the cut lasts.

**Cause,** by reading. A rank finds itself cut off only while it suspects another. One that watches only ranks of its own node suspects nobody. Guests of its
neighbours may also move to it.

**Not tried yet.** The ranks of a node could share that verdict.
