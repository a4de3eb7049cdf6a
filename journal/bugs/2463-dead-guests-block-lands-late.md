# A dead guest's block is committed long after its death, over what its restart has saved

Rank: 1. Status: open. Tests: `cases.guests.dead_guests_block_lands_late`.

**Found by** a model testing the fix of bug 2304.

**How it showed.** A guest with `retry_for` put 8 MiB from the node of the key's primary, whose link had 8 Mbit/s, and was killed 1 s later. After 4 s more, another guest read step 1, and saved step 9 with OK.
About 9 s after the death the key had step 2. That was so in 3 of 3 runs, and at 1a94ae0c. 2 of 2 controls passed, in which the guest dies before its put.
The manual says that guests may crash and restart at no risk to the data, and bug 2304 gives a dead guest's write 3 s.

**Cause** (read). `Gateway::stop_writes` cancels the call at its origin. There `Origin::expire` ends a guest's write as `Unknown` and sends no settle, as it leaves that to the guest.
So a primary that has the block goes on with it until `retry_for` is up.
