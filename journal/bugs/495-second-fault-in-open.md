# A second death during `open` hung the start, and a cut that ended there failed it

Rank: 2. Status: fixed. Tests: `cases.startup.second_death_hangs_start`, `cases.startup.cut_that_ends_in_open_fails_start`.

**Found by** a model that tried to break the fix of [bug 425](425-death-during-open.md).

**How it showed.** If a node lost power after it had taken the roster, its parent waited until `HOLDFAST_TIMEOUT`. And a cut of 11 s failed the start, where one of 8 or 18 s did not.

**Cause.** A parent sends nothing while its child prepares, so it never learnt that the host was gone. After a cut that had just ended no rank was absent, so rank 0 saw no reason to try again.

**Fix.** The kernel watches that connection with keep-alives until the child has answered. Rank 0 gives up only after two tries with the same ranks.

**Cost.** A start on a broken network takes twice as long to fail.
