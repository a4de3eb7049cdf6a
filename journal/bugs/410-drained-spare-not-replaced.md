# A drained spare's rank was not restarted, if its node's first rank had ended before the move

Rank: 1. Status: fixed. Tests: `cases.leaving.drained_spare_is_not_replaced`.

**Found by** a model that tried to break the fixes of bugs 293 and 406.

**How it showed.** Rank 6 ended early. Its node was drained, so rank 7 moved to a spare, which was drained in turn. Rank 7 never ran again, and the job completed with 0.

**Cause.** The supervisor read a node's drain from the notes of its slot's first rank. A rank that is done does not move, so the second `drain` wrote no note for it.

**Fix.** It reads those of the first rank that moved with the slot.

**Cost.** None.
