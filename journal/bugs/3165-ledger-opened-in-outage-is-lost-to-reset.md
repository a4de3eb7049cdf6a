# A ledger that was made during an outage loses all its results with its header

Rank: 1. Status: fixed. Tests: `cases.coordination.ledger_opened_in_outage_is_lost_to_reset`, `recipes.SharedClaim`.

**Found by** a model testing the fixes for Zarr, tables, erasures and resets.

**How it showed.** 54 ledgers opened with no error while one range was paused, and were finished after it had returned. A later reset of one range in eight left 7 of them with none of their 32 results, while the others kept 22 or more (3 of 3 runs; 0 of 2 if they were opened after the outage; 0 of 1 at 1a94ae0c).

**Cause.** Read. If one of its 16 puts fails, `write_copies` swallows the error and confirms none of the other 15. Since the fix of bug 2741 those count for nothing, and no later opening confirms them.

**First try.** The copies that were written were confirmed though others failed. Then 1 of 54 ledgers lost its results, as the check between the two steps can fail too, or the opener die there.

**Fix.** No task is claimed until 8 of the first 16 copies are confirmed, which the header notes. A process that finds no such note waits up to 1 s for it, by a random draw, and then writes the copies itself.
A copy that exists is only confirmed, never made again, so several may do so at once.

| Option | Why not |
|---|---|
| Each opening that finds no note writes the copies | Thousands open while the maker is at work. And a handle that opened in the outage would stay without |
| Repair when the random copy that a claim checks is unconfirmed | One confirmed copy in 16 would sometimes pass |
| Demand all 16 | One range that is down would stop most new ledgers |

**Cost.** The header is one byte longer, and its maker writes it twice. A handle that opened before the note was there reads the header again at its first claim. That claim fails if 8 copies cannot be written.

**Test.** The case failed before the fix (1 of 54), and passes, also with `--control`. The unit tests cut the maker off before each of its calls.
Both fail if a claim does not ask for the copies. A first form of one passed there, as its loop ended after the first call.
