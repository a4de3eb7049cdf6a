# A rank that kept its link busy with gets never checked on its waits

Rank: 2. Status: fixed. Tests: `cases.calls.busy_rank_starves_its_waits`, `cases.calls.one_wait_on_a_busy_rank_is_unavailable`.

A model that tried to break the fix of bug 104 found this regression. Checks counted as 1.6 s younger than other calls, so under a steady queue each waited that long, a few at a time. Holds ran out, and waits missed their writes or ended `Unavailable`, while every get succeeded.

Checks now go with the calls that take turns with a flood, by the time at which they reach the gate. Other calls are still safe from them, as only a few checks are at the gate at once; that, and not the age, was what the slow links of bug 104 needed.
The tester saw both scripts fail before this change.
