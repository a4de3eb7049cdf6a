# In a job with hops, large gets still failed across a cut link

Rank: 2. Status: fixed. Tests: `cases.links.large_get_never_passes_a_cut_with_hops`.

A model that tried to break the fix of bug 107 cut a link that had never been open. Each dial failed after 0.5 s, which made the receiver pull again and restart its count of 0.6 s. So it never gave up on the direct link.

The count now restarts only when the source is heard. A read that doubts the direct link also no longer takes that link as its detour. The tester saw the script fail before this change.
