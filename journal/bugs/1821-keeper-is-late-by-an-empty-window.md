# Gets on full links threw away fragments that had nearly arrived

Rank: 3. Status: fixed. Tests: `sim.Coding.ARepeatedBurstSendsEachFragmentOnceAndBeatsWholeCopies`.

That test allows a burst of gets 5% more bytes than its blocks have. After a change to the timing of puts, it sent 6.6% more.

**Cause.** A reader replaces a row that is far later than pieces usually are, and took the usual delay from that keeper's window. A sender that is suspected of being slow gets a new window,
with no delay on record. So its row counted as late after 20 ms, where all pieces took about 30.

**Fix.** A keeper is judged by the window that its peers share. Two earlier guesses changed almost nothing: three times the patience for a row that has bytes, and repeats that prefer such rows.
