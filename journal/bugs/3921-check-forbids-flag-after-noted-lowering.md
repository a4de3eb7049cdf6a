# The simulator forbade `recover` to ask for its flag after an earlier one had noted a lower floor

Rank: 3. Status: fixed. Tests: `sim.Search.RecoverMayWantItsFlagAfterOneThatNotedALowerFloor`.

**Found by** a search of seeds. Seeds 3660604 and 3687361 fail alike at 3d83c52e. The fault was in the check, and the library is unchanged.

**How it showed.** "It needlessly wants its flag", in jobs of four nodes of which two had died.

**What happened.** A firewall had made the view call a third rank dead, though it ran. A `recover` in mid-storm noted that it would lower the floor without that rank, and did not finish.
The next `recover` found the note, and asked for `--accept-old-values`. That is the rule of [bug 920](920-recover-beside-firewall-hides-old-values.md):
the dead held most of the council, the note does not say how the first one ended, and two nodes can span a lowered floor.

**Cause.** The check holds that fewer than three dead nodes cannot have taken writes, unless the records have a restart or an open thinning. It did not know of this third kind of record.

**Fix.** It allows the flag if a rank that runs holds the very view of such a note, and is dead in that view. A note of an earlier view excuses nothing, nor does one whose left-out ranks have all died.

**Test.** Both seeds fail before and pass after.
