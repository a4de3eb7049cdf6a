# Under a lasting overload of coded puts most links idled

Rank: 3. Status: fixed. Tests: `sim.Coding.ALastingOverloadOfPutsKeepsTheLinksBusy`.

Two nodes sent at 85% of their links, and the other fourteen at under a quarter.

**Cause.** After a late block a receiver pulls the oldest first, and it compares only the oldest 32 in any case. At every keeper those were of the same few coders.

**Fix.** A keeper's pulls have no deadline, and a coder offers the fragments of only six blocks at once.
