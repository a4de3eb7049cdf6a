# Cheaper blocks

The work is not finished: [what is left](#what-is-left) is at the end.

## The problem

On 1,024 real ranks, blocks took 4 to 8 times what plain TCP allows, and the machines were busy ([where-the-time-goes.md](where-the-time-goes.md)). An exchange of two small packets cost about 100 core-µs there, as much as 23 KB of a stream.
Half of the coded blocks have under 1 MiB, so their fragments have under 80 KB.

## The count

Messages for one block of 13+7, by reading the code. The window is the receiver's. One that has rested starts at 128 KiB over its node's ranks, and grows to 1 MiB or more only on a calm, fast path.

| Step | Messages | Packets that wake a process |
|---|---|---|
| A put's own: `Offer`, `Release` with `ScatterOrder`, `Scattered`, `kUploaded`, commit, answer | 7 | 6, and the log's round |
| A fragment that is pushed: `Keep`, `Kept` | 2 | 2 |
| One that is pulled in p pieces: `Keep`; `Pull`, `Piece` and `Kept` for each; `Release`, `Kept` | 3p + 3 | 2p + 2 to 3p + 1 |
| If its keeper's window is full, a `Kept` that says so | 1 | 1 |
| A second later, `Inventory` and `Drop`, shared by a range's fragments of that second | Up to 2 | Up to 2 |
| A row of a get: `Pull` and `Piece` for each piece, `Release` | 2p + 1 | 2p + 1 |
| A dial and its goodbye, where the caller has no link to the keeper | | About 12 |

| Block | Fragment | Pieces, with a window of 128 KiB; of 1 MiB | Put: before; now | Get: before; now |
|---|---|---|---|---|
| 256 KiB | 20 KB | 1; 1 | 115; 47 | 41; 28 |
| 1 MiB | 79 KiB | 2; 1 | 187; 47 | 67; 28 |
| 8 MiB | 630 KiB | 19; 3 | 1,207; 647 | 509; 275 |

The last two columns are for busy processors, windows of 128 KiB at keepers and readers and of 64 KiB at the coder, and keepers that were prompt. They leave out the log, inventories and dials.

So the costs are, in order: dials, pieces of 32 KiB, pulls of small fragments, and only then the put's own messages.

**The primary's way is not the fault.** Of that run's 103,079 scatters by a primary, 51,985 were rewrites. So callers coded 64% of the puts, and gathered 58% of the gets.
By the rule of 256 KiB it would have been 22%. Links seemed full, so callers dialled for fragments of 32 KiB. A dial costs about 600 core-µs there, and the second trip of a fragment's share of the block 2.8 µs for each of its KB.
The two are level at about 210 KB (calculated). So on busy processors more blocks should pass their primary, which has the links and knows its keepers as prompt.

## What was changed

Each is one commit.

| | Change | Why it is safe |
|---|---|---|
| Release | None is sent for a scattered fragment, or one of up to 128 KiB | Nobody acted on it. It carried the receipt for lent pages. Without one, a fragment's pages are given back when it is freed, and not used again |
| Push | A small fragment for a prompt keeper waits for the coder's window, and is not offered | The same window and the same test of promptness hold. It is offered after all if its keeper has become slow or stuck, or the window silent |
| Report | A keeper says that a fragment waits only after 25 ms | The coder waits at least 100 ms for a silent keeper |
| Pieces | On busy processors a piece is half of the window, not a quarter | The window bounds the same bytes |
| Dials | Links do not count as full while processors are short | It only chooses between two ways that exist |
| Pages | A value of 16 KiB to 1 MiB gets its fresh pages by one `MADV_POPULATE_WRITE` | They were about to be filled. A kernel that refuses it faults them in |
| Parity | Up to nine rows in one pass, with GFNI where it exists | A test compares each kernel with ISA-L's products |

## Measured

Nothing has been built or run yet.

## Weighed, and not built

| Idea | Why not yet |
|---|---|
| No `Kept` for each piece, as the next `Pull` says as much | Where a `Pull` follows, the two share a packet already. Where none does, the coder's window needs the answer, or it holds the next piece until this one is overdue |
| The commit with the scatter's report | It saves 2 packets of at least 46, and one round trip. It changes the path on which a write takes effect, so it needs the seeds and a second reader |
| Narrower codes, such as 6+7 for 13+7 | For a put it saves 7 fragments, or 1.4 to 2.8 ms on those machines, and adds 0.63 of the block, or 2.8 ms for each MiB. So it pays only up to about 512 KiB, though gets gain at any size. A job of such blocks would need 40% more memory than `plan` says |
| Less work in each turn | `NodeLine::read`, `View::serves`, `Window::review`, `Ranges::memory_bytes` and `must_hurry` had 0.55, 0.30, 0.20, 0.18 and 0.16% of the cores in a burst. That is 1.4% if all vanished. Fewer wake-ups cut them too |
| Reused pages | `BlockPool` reuses them already. A new key's pages must be fresh |

## What is left

1. Measure the dials' rule on real machines. It assumes that ranks there see themselves as short of processors, which that run did not record.
2. Inventories cost a pushed fragment as many packets as its push. The primary could confirm its committed stripes on messages that it sends anyway, so that only rows that were left out are listed.
3. The commit with the report. Let the commit carry the head, as `Scattered` and the commit are on different lanes. `Primary::take_commit` must take the head out first, pass it to `CodedWrites::on` as a report, and then claim as now. Send `Scattered` only if no call waits.
4. Narrower codes up to 512 KiB. `plan`, `Services::share_of`, `Rewrites::gain_from` and the odds must all know of two codes, and the narrow one needs a fixed part of each crew.
5. A thread for bulk at nice 5, and the comparison with Valkey.
