# If a cut-off node had several ranks, a guest could still stay with one of them

Rank: 2. Status: fixed. Tests: `cases.guests.guest_stays_with_cut_off_node`, `cases.guests.guest_of_cut_off_rank_knows_old_contacts`.

**Found** by a model trying to break the fix of [bug 122](122-guest-of-cut-off-rank.md), in 5 of 5 runs. e3f1ec6 has it too. The guest's calls failed for as
long as the cut lasted.

**Cause.** A rank found itself cut off only while it suspected another. One that watches only ranks of its own node suspects nobody. The model that fixed it
found a second cause: the guest looked for a better rank only at the addresses that it already knew, and after a rolling restart all of those refuse.

**Fix.** A guest's echo is itself the reason to doubt. If a rank hears nobody outside its domain between echoes, it probes there, and after a second's worth of
unanswered probes it says so. That replaces the separate rule for seats. Sharing a verdict within the node would have needed a new message. While it looks for
a better rank, the guest reads the job's record.

**Test.** Both cases fail before the fix. In one run of the first, the guests that were timed had moved after 1.6 to 2.2 s.

**Cost.** At most one probe every 150 ms, from a rank that has a waiting guest and hears nothing else.
