# A limit for a prefix

A model testing an ensemble let a diagnostics writer fill the store. The next checkpoint, the ledger and 97 of 100 small puts ended `Full`.

## Who counts

| Option | Why not, or why |
|---|---|
| The writer, or its confined handle | It does not know what others wrote, or what a restart left |
| One total for the job | Exact for any mix of sizes, but needs a key that every write asks, or leases of room that failovers must recover |
| Each rank, for its copies and fragments | A keeper does not know a fragment's key, and followers would have to report room for each prefix |
| **Each range, for an equal share** | Chosen. The primary decides alone, in the log's order |

Only the last was built. The sum is kept by the table, in every copy, so it follows from the rows: a failover, a repair or a restore has nothing to carry over, and nothing new is stored.
The primary adds its uncommitted writes. A coded block counts with all its fragments, by its head.

Only a user's write that makes a value larger is judged. A rewrite, a copy or a restore never is, so a snapshot loads whole under a lower limit.
The limit is judged before the store's own room, so that refused writes use none of that up.

The log has only the limit's number. The caller's rank adds the prefix, since an answer to a write has credit for no more bytes than the write had. So ranks must agree on the setting, and the start checks that.

## What it costs

Unset, a write tests two null pointers on the primary, and one in each copy. Set, a write under the prefix looks its key up once more in each copy, and three times more on the primary.
Batched puts of 100 bytes on 4 ranks and two busy cores, in turn: 84, 69 and 98 thousand a second unset, and 84, 84 and 92 under a limit. The difference is below that noise.

## A second reading

A model testing the limit found that arrays, checkpoints, logs, counters, barriers and ledgers all count, and that erasing and trimming work in a prefix that is full to the byte.

With `tiny/=1%` on six ranks of 1 GiB, one value of 8 MiB was refused by an empty prefix that may take 49 MiB. More ranks would not have helped, as the share is the same at any size.

| Option | Why not, or why |
|---|---|
| Any range below its share takes one more value | Every limit is then exceeded, and 64 MiB values fill a small store |
| Each range takes at least four values | Arrays would fit, but by arithmetic 8 MiB blocks could take six times a limit of 1% |
| **A range below half its share takes one more, within the job's whole limit and an eighth of a rank's room** | Chosen. Nothing changes for values of up to half a share |

`diag/=10% tmp/=64MiB`, with a space or a semicolon for the comma, was read as one prefix that no key has, and limited nothing. It is now refused.

## What is left

- Hashing is uneven, so the first `Full` comes before the job's total is reached. For an array under a small share it comes far too early: [bug 4482](bugs/4482-array-does-not-fit-a-limit-that-has-room.md).
- A percentage is of the primary's budget. With very uneven budgets, a large rank's range takes more of its small followers.
- A primary that is still being filled counts only the rows that it has, so it may let up to one more share in.
- A block is scattered before it is refused, so a writer that ignores `Full` still loads the network.
- In a prefix that other keys have filled, `retire` finds no room for its seals, and ends `Unknown`. `erase_prefix` works.
