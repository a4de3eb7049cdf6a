# A dead guest's block is committed long after its death, over what its restart has saved

Rank: 1. Status: fixed. Tests: `cases.guests.dead_guests_block_lands_late`, `cases.guests.block_lands_after_guest_died_with_gateway`.

**Found by** a model testing the fix of bug 2304.

**How it showed.** A guest with `retry_for` put 8 MiB from the node of the key's primary, whose link had 8 Mbit/s, and was killed 1 s later. After 4 s more, another guest read step 1, and saved step 9 with OK.
About 9 s after the death the key had step 2. That was so in 3 of 3 runs, and at 1a94ae0c. 2 of 2 controls passed, in which the guest dies before its put.
The manual says that guests may crash and restart at no risk to the data, and bug 2304 gives a dead guest's write 3 s.

**Cause** (read). `Gateway::stop_writes` cancels the call at its origin. There `Origin::expire` ends a guest's write as `Unknown` and sends no settle, as it leaves that to the guest.
So a primary that has the block goes on with it until `retry_for` is up.

The same followed if the gateway died with its guest, while a primary on another node was slow to pass the block on.

**Fix.** Two fences, both at the range. An origin that gives a guest's write up now settles it, as it does its own, so the range's records stop every copy of it.
And a primary orders no guest's write that was sent before the view which last changed its gateway's standing. A gateway that lives sends it again. See [the options](../given-up-writers.md).

**What failed.** A primary's rewrite names itself in the same field as a guest's write. So the fence at first refused the rewrites of a primary that had once been suspended. Four simulator tests showed that.

**Test.** Both cases fail at 1a94ae0c, and pass now, also with `--control`.

**Cost.** One more entry in the log for each guest's write that ends `Unknown`. A block whose gateway is suspended or comes back while it is under way is cancelled: it is repeated with `retry_for`, and otherwise ends `Unavailable`.
