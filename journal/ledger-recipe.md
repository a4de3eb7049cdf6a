# The ledger recipes

## A task finished twice

"Absent" meant "new". A rank that woke after `erase_prefix` lost its finishing write, as it should, and then
found every task absent and did them all again. A late or restarted rank does the same.

| Option | Result |
|---|---|
| Never erase | The ledger grows without bound |
| Create all tasks first, so that absent means erased | A write for each task, and the creator can be paused too |
| Read a marker before claiming | A pause between the two defeats it |
| **Read a marker after claiming** | One more get for each task |

If a claim won because its task was erased, the marker was written before the claim, so the read sees it.
If the read sees none, the claim came before any erasure, and versions decide as before. The marker is written by
whoever sees all results, not by whoever erases, so a plain `erase_prefix` after the work is safe. It holds
the sum, which a late rank could no longer add up.

## A claim that nobody took over

Takeover needed the owner to be in `down_ranks()`, or to be the rank itself. Rank 5 is in neither in a job restored
on three ranks. Nor is a rank that has closed, or one that was restarted or restored and does not return to the ledger.

| Option | Result |
|---|---|
| Also take over from ranks beyond the job's size | Kept, as it is immediate, but it ends one case of four |
| A token for each process, published in the store | A process that never opens the ledger does not replace its old token |
| A heartbeat thread | It stops while a task holds the interpreter's lock |
| A lease whose takeover shuts out the old owner | A task that is longer than the lease never ends. Doubling the lease ends it, after up to three times as long |
| **A lease, and the first result wins** | Needs no knowledge of why the owner is idle. A wrong lease costs only work |

The old owner may now finish on a claim that is not its own, which could be a late rank's claim of an erased task.
So it reads the marker again after reading that claim. Leases are timed by each observer, so no clocks are compared.

## Tidewater

Its members belong to ranks by number, not by claim, so a smaller restored job already worked. It had the other faults:

- A woken rank did the rest of its erased step again. The `step` key is its marker.
- A rank that had closed kept its members for ever. A step that stalls now shifts all members to the next rank.
  The shift is in the `step` key, since ranks that disagree for long about owners keep shutting each other out.
  Each step then pays the wait again, 10 s or more, which is acceptable for what is a mistake in the launch.
- A snapshot is not one instant, so it can have a finished task without its block, and the restored job then claimed
  and dropped the next task for ever. That is now an error.

`tests/users/test_ledger.py` has each case on real processes.
