# Writes that land late

Supersedes the doubt about `put_array` in [promises.md](promises.md).

## A recipe that is repeated

Arrays, checkpoints, barriers and ledgers may be repeated after any error. But a small `put_array` is one plain put. If it ends `Unknown` while a copy is still on its way,
that copy can land after the repeat, and after the next array. For a while the manual told users to settle first. Reading the other recipes found the same in
`erase_array`, in a checkpoint's part, and after Ctrl-C, which left a write under way with no ticket for anyone.

| Option | Verdict |
|---|---|
| `put_if` on the version just read | One more round trip for every array, and it reads up to 8 MiB. And it is wrong: an absent key has version 0 again after an erase, so the late put brings the array back |
| Settle inside the call | Its 2 s are over, and the settle is usually `Unknown` for the same reason as the write |
| **Keep the ticket, and settle it before the next call on that key** | No message unless a write was `Unknown`. One place serves all recipes |

If the settle cannot be answered, the new call ends `Unavailable`. `Unknown` with the old ticket would let a user take the old write's success for the new one's.
A settle waits for a lost range to be reset, so a get goes first, to say `Lost` at once. An interrupted recipe waits for its writes' outcomes, as a plain write does.

Pausing real hops had never shown the fault. `LateRecipe` uses a table that delays one write until it is settled; all five of its tests fail without the rule.
The rule covers one process. A write of a process that died is unordered against those of its successor, like any plain put.

## A write that outlives its range

Seed 91055350 had been blamed on a check that ran too soon after a late write. We made the check wait until no origin has an open write, and the seed failed just the same.
So nobody was waiting for that write. Its trace:

| Time, s | Event |
|---|---|
| 1.09 | The put is acknowledged |
| 1.33 | The last holder of its range dies |
| 9.57 | The user resets the range, which also empties its exactly-once records |
| 11.57 | A copy of the put that the network had held arrives, and is applied again |

It could have overwritten a newer value. The history check ends before the reset, which is why only the comparison of copies noticed, and by luck.
A primary now refuses a write that was sent in a generation before the range's reset. An origin that still waits sends it again anyway.
`Lost.ALateCopyOfAWrite…` fails without that.

Two limits remain. After a reset, `settle` says of a write from before it that it never happened; it has left no trace, but may have been read.
And a guest's write gets its generation from the gateway, so one that is delayed on the guest's own link for the whole outage is not caught.

## A wait that ended early

Once, a wait of 1 s timed out after 0.986 s. A batch's start is set back by twice the time spent before it is submitted, as converting the results will take as long again.
A single wait goes the same way, and its timeout ran from that start. So a thread that lost its processor for 14 ms there ended 14 ms early.
That run's cause is inferred, but a conversion of 0.35 s shows the same at will. A wait now gets the second half back, within the 2 s bound.
