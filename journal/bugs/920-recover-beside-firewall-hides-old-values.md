# After a `recover` beside a firewall, a later one undid acknowledged puts without asking for its flag

Rank: 1. Status: fixed. Tests: `cases.recovery.recover_beside_firewall_hides_old_values`, `cases.recovery.close_beside_firewall_saves_old_values`, `membership.Recover.NotesAFloorThatItLowersForRanksThatMayStillRun`.

**Found by** a model testing the core.

**How it showed.** A firewall made one of two domains look dead. A node of the other crashed and was named to `recover`, and 40 puts were acknowledged within that domain. Then it died,
and the firewall went. The next `recover` asked for no flag and served the old values. So did the recovery in `close`, which saved them with success.

**Cause.** A recovery lowers the floor for every rank that is taken for dead, also one that has only refused connections. That rank's own view keeps the old floor, by which one domain cannot have written.

**Fix.** If ranks that are neither named nor known to have exited would keep the floor higher, the proposer first leaves a note with its view's epoch in the job's directory, as a primary does before a thin list.
A later recovery asks for the flag if a note is of a view that the survivors never saw, or of their own view while that calls one of them dead.

**Test.** The case fails before the fix, also with `--at-close`.

**Cost.** Such a recovery waits for one file, 50 ms or more, and times out if the directory cannot be written; naming the dead avoids that. `Recovery` has one more field on the wire.
The flag is asked for even if nothing was written after the first recovery.

**Rejected.** Lowering the floor only for ranks that are known to be gone is simpler, but the manual lets users leave out the nodes that `status` lists as dead, and on several machines those ranges would have stayed unavailable.
