# A ledger that was made during an outage loses all its results with its header

Rank: 1. Status: open. Tests: `cases.coordination.ledger_opened_in_outage_is_lost_to_reset`.

**Found by** a model testing the fixes for Zarr, tables, erasures and resets.

**How it showed.** 54 ledgers opened with no error while one range was paused, and were finished after it had returned. A later reset of one range in eight left 7 of them with none of their 32 results, while the others kept 22 or more (3 of 3 runs; 0 of 2 if they were opened after the outage; 0 of 1 at 1a94ae0c).

**Cause.** Read. If one of its 16 puts fails, `write_copies` swallows the error and confirms none of the other 15. Since the fix of bug 2741 those count for nothing, and no later opening confirms them.

**Fixed in part.** The copies that were written are confirmed though others failed. In one run, 1 of 54 ledgers then lost its results, where 7 had.

**Open** if the check between the two steps fails, or the opener dies there. Not tried: have a later opening confirm them, without thousands of openers doing so at once.
