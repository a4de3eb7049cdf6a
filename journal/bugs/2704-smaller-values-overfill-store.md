# Values that replace blocks fill a rank's whole budget, and the snapshot does not restore

Rank: 2. Status: fixed. Tests: `cases.memory.smaller_values_overfill_store`.

**Found by** a model testing the fix of bug 2103.

**How it showed.** With no fault, ten nodes in four domains were filled with blocks of 256 KiB. Each was replaced by 128 KiB, with OK. The fullest rank went from 80% to 100% of its budget in every run, and to 104% in a job of 18 ranks.
In 5 of 6 runs a job with the same settings then failed with `the snapshot does not fit`. Both controls passed, whose new values are blocks.
At 1a94ae0c the overwrites end `Full`, and the snapshot restores (2 of 2). The manual says that writes end `Full` at four fifths, and that a full store's snapshot fits the same settings.

**Cause** (read). New with the fix of bug 2103. `Writes::replaces_dearer_block` compares prices summed over all ranks, and then skips every holder's check of room.
Fragments lie evenly on the keepers, but a rank that holds more ranges than the mean gains more than it frees.

**Fix.** A value that replaces a block needs no room only if it is no larger than one fragment, which is what a holder frees.

**Test.** The case passed in one run, with the fullest rank at 80%. That of bug 2103 still passes.

**Cost.** In a full store, a whole value that is larger than the block's fragment ends `Full` again, as at 1a94ae0c.
