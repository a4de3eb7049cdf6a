# One crash beside leavers still stops keys, if each leaver was once suspended or restarted

Rank: 3. Status: fixed. Tests: `cases.leaving.once_paused_leavers_take_no_copies`.

**Found by** the model that fixed [bug 2551](2551-one-crash-beside-leavers-stops-all-keys.md), by reading. It is what is left of that bug, and of bug 1853.

**Cause.** `recover` relies on no list taking a rank that has left. The view cannot tell one that left and came back from one that was suspended earlier, so `may_be_listed` refuses both.

**Fix.** `RankState::was_out` is set when a rank returns from the dead with its departure confirmed, and only such a leaver is refused. `recover` takes only a dead leaver for one that is out for good.

**Cost.** One more field for each rank in a view's image.
