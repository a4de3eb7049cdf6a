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
| One that is pulled in p pieces: `Keep`; `Pull`, `Piece` and `Kept` for each; `Kept` | 3p + 2 | 2p + 2 to 3p + 1 |
| If its keeper's window is full, a `Kept` that says so | 1 | 1 |
| A second later, `Inventory` and `Drop`, shared by a range's fragments of that second | Up to 2 | Up to 2 |
| A row of a get: `Pull` and `Piece` for each piece | 2p | 2p |
| A dial and its goodbye, where the caller has no link to the keeper | | About 12 |

| Block | Fragment | Pieces, with a window of 128 KiB; of 1 MiB | Put: before; now | Get: before; now |
|---|---|---|---|---|
| 256 KiB | 20 KB | 1; 1 | 98; 47 | 28; 28 |
| 1 MiB | 79 KiB | 2; 1 | 167; 47 | 54; 28 |
| 8 MiB | 630 KiB | 19; 3 | 1,187; 647 | 496; 262 |

The last two columns are for busy processors, windows of 128 KiB at keepers and readers and of 64 KiB at the coder, keepers that were prompt, and links that are not full. They leave out the log, inventories and dials.

So the costs are, in order: dials, pieces of 32 KiB, pulls of small fragments, and only then the put's own messages.

**The primary's way is not the fault.** Of that run's 103,079 scatters by a primary, 51,985 were rewrites. So callers coded 64% of the puts, and gathered 58% of the gets.
By the rule of 256 KiB it would have been 22%. Links seemed full, so callers dialled for fragments of 32 KiB. A dial costs about 600 core-µs there, and the second trip of a fragment's share of the block 2.8 µs for each of its KB.
The two are level at about 210 KB (calculated). So on busy processors more blocks should pass their primary, which has the links and knows its keepers as prompt.

## What was changed

Each is one commit.

| | Change | Why it is safe |
|---|---|---|
| Push | A small fragment for a prompt keeper waits for the coder's window, and is not offered, unless that window's delay shows full links | The same window and the same test of promptness hold. It is offered after all if its keeper has become slow or stuck, or the window silent |
| Report | A keeper says that a fragment waits only after 25 ms | The coder waits at least 100 ms for a silent keeper |
| Pieces | On busy processors a piece is half of the window, not a quarter | The window bounds the same bytes |
| Dials | Links do not count as full while processors are short | It only chooses between two ways that exist |
| Parity | Up to nine rows in one pass, with GFNI where it exists | A test compares each kernel with ISA-L's products |

## Measured

**No gain has been shown on real processes.** The runs had two cores of a machine with a load average of 140 to 230, and runs of one build differ by up to 1.5 times.
They are core-seconds for a GB, from the scoreboard. "Before" is 40235624. "Now" has all five changes, but with the first form of Push, and was built with switches to turn each off.

| Scene | | Put | Overwrite | Get |
|---|---|---|---|---|
| `cost`, 8 MiB | Before | 3.70, 3.01, 3.69, 3.90 | 2.63, 2.03, 2.55, 2.64 | 0.79, 0.58, 0.83, 0.92 |
| | Now | 3.63, 3.71 | 2.46, 2.41 | 0.86, 0.82 |
| `cost-1m` | Before | 4.28, 3.67, 4.64, 4.97 | 2.97, 2.43, 3.48, 3.43 | 1.40, 1.28, 1.93, 1.64 |
| | Now | 3.76, 4.54, 5.19 | 2.62, 3.61, 3.28 | 1.51, 1.96, 1.28 |
| `cost-256k` | Before | 7.52, 8.60, 11.75, 8.68 | 7.45, 7.88, 8.80, 8.03 | 3.79, 4.14, 4.07, 4.12 |
| | Now | 9.00, 10.34, 8.84 | 6.81, 8.04, 7.58 | 3.73, 4.31, 3.63 |
| `cost-busy` | Before | 10.72 | 7.96 | 5.28 |
| | Now | 9.68 | 7.35 | 4.43 |

The target of 3 for a put of 8 MiB is **missed**. That of 1 for a get was met before. Only `cost-busy` has the busy processors that most of the changes are for, and it ran once.
Two earlier runs of each old scene, beside more compilers, cost 6.6 to 8.4 for a put of 1 or 8 MiB.
In one pair of `burst-mixed`, the burst took 24.3 s before and 22.7 now, at 29.5 and 28.0 core-seconds a GB, and 52 and 9 small calls failed. Over plain TCP its time rose from 3.95 to 4.62, as that ran faster.

Simulated, a put of 300 KB after a rest takes 30 messages for its fragments instead of 63.

With the final form of Push, 213 simulated tests of blocks passed, and so did the coded seeds, the tests of overload and over 250 others. None failed. The rest of that suite did not run.
These builds still had the switches, and the advice for fresh pages.

## What failed

- **Pushes that always wait for the window.** A simulated overload of puts of 1 MB on full links then served 649 a second, where its test asks for 750. So on full links a fragment is offered, as before.
- **Fresh pages by `MADV_POPULATE_WRITE`,** for each value of 16 KiB to 1 MiB. In a loop on 128 KiB, fresh pages cost 0.42 to 0.44 s/GB instead of 0.58 to 0.61, but used ones 0.17 to 0.20 instead of 0.05. It was removed. It needs a pool that knows which pages are fresh.
- **No `Release` for fragments.** I counted it as a third of a get's packets, and took it out. Its test passed on the old build too: `RankTransferHost` drops those already.

## Weighed, and not built

| Idea | Why not yet |
|---|---|
| No `Kept` for each piece, as the next `Pull` says as much | Where a `Pull` follows, the two share a packet already. Where none does, the coder's window needs the answer, or it holds the next piece until this one is overdue |
| The commit with the scatter's report | It saves 2 packets of at least 46, and one round trip. It changes the path on which a write takes effect, so it needs the seeds and a second reader |
| Narrower codes, such as 6+7 for 13+7 | For a put it saves 7 fragments, or 1.4 to 2.8 ms on those machines, and adds 0.63 of the block, or 2.8 ms for each MiB. So it pays only up to about 512 KiB, though gets gain at any size. A job of such blocks would need 40% more memory than `plan` says |
| Less work in each turn | `NodeLine::read`, `View::serves`, `Window::review`, `Ranges::memory_bytes` and `must_hurry` had 0.55, 0.30, 0.20, 0.18 and 0.16% of the cores in a burst. That is 1.4% if all vanished. Fewer wake-ups cut them too |
| Reused pages | `BlockPool` reuses them already. A new key's pages must be fresh |

## What is left

1. Build the last commit, which was only checked for syntax. Run the lint, the whole suite, the seeds and the scoreboard's `blocks` group, above all its floods. Then measure each change by itself on an idle machine, and drop any that gains nothing. Report, Pieces and Dials have no test of their own.
2. Measure the dials' rule on real machines. It assumes that ranks there see themselves as short of processors, which that run did not record.
3. Inventories cost a pushed fragment as many packets as its push. The primary could confirm its committed stripes on messages that it sends anyway, so that only rows that were left out are listed.
4. The commit with the report. Let the commit carry the head, as `Scattered` and the commit are on different lanes. `Primary::take_commit` must take the head out first, pass it to `CodedWrites::on` as a report, and then claim as now. Send `Scattered` only if no call waits.
5. Narrower codes up to 512 KiB. `plan`, `Services::share_of`, `Rewrites::gain_from` and the odds must all know of two codes, and the narrow one needs a fixed part of each crew.
6. A reader sends nothing after a fragment's last piece, so pages that were lent for it often get no receipt, and are not used again. Try lending only from 128 KiB, pieces of 1 MiB, and populating only fresh pages.
7. A thread for bulk at nice 5, and the comparison with Valkey.
