# Cheaper blocks

Where packets are dear, these cuts took an eighth off a block's packets. One of them, Pieces, was then [taken out again](#what-failed), and the rest has not been timed without it. No target was met: [what stands in the way](#what-stands-in-the-way) is at the end.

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
| Pieces (removed) | On busy processors a piece is half of the window, not a quarter | The window bounds the same bytes |
| Dials | Links do not count as full while processors are short | It only chooses between two ways that exist |
| Parity | Up to nine rows in one pass, with GFNI where it exists | A test compares each kernel with ISA-L's products |
| Acks | A dialer, and a bulk link that has just sent, ask TCP to delay acknowledgements | The kernel still acknowledges every second full segment, and all within 40 ms |

## Measured

All figures are three runs on a quiet machine of 32 cores, with eight jobs side by side. "Before" is f23f3dda, and "Now" still has Pieces. Earlier runs on crowded cores differed by 1.5 times among themselves, and showed nothing.

### Where packets are dear

Loopback hides what the real machines showed. So each job had four cores and a network namespace, whose one queue charges every packet 12 KB more than its size.
Callers then spend 20 to 40% of their time in failed tries, as they did there. The queue is the limit, so times follow packets and bytes. Packets include heartbeats and acknowledgements.

```sh
ip link set lo up mtu 60000 && tc qdisc add dev lo root tbf rate 8gbit burst 1m limit 500m overhead 12000
holdfast chaos --loopback --nodes 20 --ranks-per-node 8 --nodes-per-domain 2 --links 160 --blocks 1500MB --storing-rate 100GB \
  --ledger 10 --rate 3 --probe-rate 1 --seconds 7 --burst 0.5 --burst-blocks 3
```

| For a mean block of 1.7 MB | Storing: packets | Seconds | Burst: packets | Audit: packets | Kept |
|---|---|---|---|---|---|
| Before | 371, 379, 393 | 6.6, 6.7, 6.9 | 408, 408, 430 | 249, 235, 237 | |
| Push, Report, Pieces and Dials | 361, 348, 365 | 6.7, 6.7, 6.8 | 387, 392, 393 | 211, 220, 212 | Yes |
| Those, and Acks for dials | 345, 342, 341 | 6.8, 6.6, 6.5 | 396, 391, 401 | 209, 211, 203 | Yes |
| **Those, and all Acks** | 337, 339, 334 | 6.8, 6.6, 6.5 | 391, 377, 399 | 205, 205, 196 | Yes |
| The four, and pieces of at least 128 KiB on busy processors | 358, 359, 366 | 6.7, 6.8, 6.8 | 404, 397, 398 | 209, 211, 216 | No gain |
| The four, and pushes to any keeper on busy processors | 351, 350, 348 | 6.6, 6.6, 6.6 | 401, 393, 387 | 220, 214, 212 | No: it would flood a weak machine for 3% |
| The four, and promptness by a piece's own time | 358, 355, 355 | 6.9, 6.7, 6.7 | 390, 391, 393 | 212, 220, 213 | No gain |
| The four, Acks and those pieces | 336, 335, 325 | 6.5, 6.5, 6.3 | 392, 383, 395 | 215, 203, 206 | |
| That, with no lending of pages | 338, 333, 335 | 6.9, 6.3, 6.6 | 381, 370, 378 | 203, 199, 200 | No gain |
| That, with dials from 96 KiB | 337, 340, 337 | 6.3, 6.1, 6.1 | 365, 374, 360 | 231, 206, 215 | No: here a link is used again, and among 16,000 ranks hardly ever |

One run of the eighth row ended as failed, and its report was not kept, so the cause is unknown. The other 47 of these runs passed, and so did 57 others like them.

With 24 nodes of 4 ranks and a queue of 4 Gbit/s:

| | Storing: seconds | Core-seconds a GB | Packets | Small calls' p99 in a burst, ms |
|---|---|---|---|---|
| Before | 14.3, 14.3, 14.3 | 30.1, 30.3, 30.6 | 432, 435, 428 | 331, 266, 310 |
| Push, Report and Dials, with an eighth of a window for large fragments | 14.2, 14.6, 14.8 | 31.2, 31.0, 32.4 | 422, 433, 436 | 281, 306, 298 |
| Those and Pieces | 13.9, 13.8, 13.9 | 29.3, 28.4, 28.2 | 405, 406, 407 | 193, 187, 203 |

So Pieces has that gain. Dials halves a burst's dials there, from 6 a block to 3. Push and Report show only in counts of messages: simulated, a put of 300 KB after a rest takes 30 for its fragments instead of 63.

**My wrong guess** was that pieces of 32 KiB were the main cost. Counted by kind, they average about 130 KB here. A stored block of the first job, before Acks, had 132 writes to sockets for its 375 packets, and 9 dials.
Even with every fragment pushed whole, which halved the bulk lane's writes, a job of the second shape went only from 331 packets to 310. Of 331, about 150 were acknowledgements, and the bytes alone need 50 and their 25.

Parity for 13+7 in the cache costs 0.53 core-seconds a GB a row at a time, 0.18 in one pass, and 0.07 with GFNI.

### On loopback

Core-seconds a GB, from the scoreboard, with eight of its jobs at once. That makes fresh pages dearer than in a lone run, where a put of 8 MiB cost 3.0 to 3.9.

| | 3d83c52e | Before | Now | Target |
|---|---|---|---|---|
| 8 MiB: put | 4.7, 4.5, 4.9 | 4.1, 4.2, 4.7 | **4.1, 4.6, 5.3** | 3 |
| Overwrite | 3.6, 3.2, 4.0 | 3.1, 3.3, 3.5 | 3.0, 3.3, 3.9 | |
| Get | 1.07, 1.02, 1.18 | 1.37, 1.05, 1.11 | **1.01, 1.08**, 0.97 | 1 |
| 1 MiB: put | 5.7, 5.9, 6.3 | 6.5, 6.9, 6.3 | 6.6, 4.7, 6.6 | |
| Get | 1.84, 1.81, 1.82 | 1.57, 1.73, 1.89 | 1.56, 1.84, 1.73 | |

No gain shows, not even the parity's. In three other runs a put of 1 MiB cost 6.2 to 7.1, against 5.2 to 6.2 for 3d83c52e. So uploads seem to have made it a tenth dearer.

Times Valkey 9.1, with `bench/compare.py`'s cases: 64 clients on 32 cores, 8 nodes of 8, 3 copies, runs of 1.2 s. Each system had its best set-up of `bench/results/64-clients`, with no new sweep. Small calls had 200,000 keys.

| | 3d83c52e | Now | Target | Core-µs a call: ours; Valkey's |
|---|---|---|---|---|
| Put 1 MiB | 1.52, 1.47, 1.53 | **1.45, 1.49, 1.51** | 2.5 | 6,200; 8,100 |
| Put 8 MiB | 3.27, 2.86, 2.54 | **3.26, 2.73, 2.58** | 5 | 43,000; scattered |
| Get 64 KiB | 0.85, 0.82, 0.82 | **0.83, 0.90, 0.82** | 1.2 | 115; 82 |
| Get 1 MiB | 1.10, 1.08, 1.08 | **1.04, 1.08, 1.11** | 1.5 | 1,460; 1,320 |
| Small, one at a time | 1.12, 1.16, 1.09 | **1.11, 1.13, 1.10** | 2 | 141; 116 |
| Small, 32 in flight | 1.07, 1.07, 1.06 | **1.06, 1.07, 1.03** | 1.3 | 34; 23 |

## What failed

- **Pieces.** Links that are full also make ranks seem late now and then, and there larger pieces cost far more than they gained above. The scoreboard, with the host taking half of the processors' time in the second and third runs:

  | | `flood-192`, over plain TCP's goodput | `burst-links`, over its time |
  |---|---|---|
  | Before | 0.71, 0.15, 0.22 | 1.20, 1.84, 1.79 |
  | With Pieces | 0.61, 0.10, 0.11 | 1.26, 2.25, 1.85 |
  | With Pieces and Acks | 0.67, 0.06, 0.19 | 1.25, 2.01, 1.90 |
  | Without either, and an eighth of a window for large fragments even on busy processors | 0.71, 0.16, 0.27 | 1.16, 1.70, 1.48 |

  The last row's small pieces cost 2% behind the queue, so the rule is again what it was before.
- **Pushes that always wait for the window.** A simulated overload of puts of 1 MB on full links then served 649 a second, where its test asks for 750. So on full links a fragment is offered, as before.
- **Fresh pages by `MADV_POPULATE_WRITE`,** for each value of 16 KiB to 1 MiB. In a loop on 128 KiB, fresh pages cost 0.42 to 0.44 s/GB instead of 0.58 to 0.61, but used ones 0.17 to 0.20 instead of 0.05. With a pool that populates only fresh pages, a put of 8 MiB cost 4.5, 3.5 and 4.9 against 4.1, 4.6 and 5.3, and one of 1 MiB 6.3, 5.6 and 6.6 against 6.6, 4.7 and 6.6. That is within the noise, so it was not kept. Huge pages gained nothing behind the queue.
- **No `Release` for fragments.** I counted it as a third of a get's packets, and took it out. Its test passed on the old build too: `RankTransferHost` drops those already.

## Weighed, and not built

| Idea | Why not yet |
|---|---|
| No `Kept` for each piece, as the next `Pull` says as much | Where a `Pull` follows, the two share a packet already. Where none does, the coder's window needs the answer, or it holds the next piece until this one is overdue |
| The commit with the scatter's report | It saves 2 packets of at least 46, and one round trip. It changes the path on which a write takes effect, so it needs the seeds and a second reader |
| Narrower codes, such as 6+7 for 13+7 | For a put it saves 7 fragments, or 1.4 to 2.8 ms on those machines, and adds 0.63 of the block, or 2.8 ms for each MiB. So it pays only up to about 512 KiB, though gets gain at any size. A job of such blocks would need 40% more memory than `plan` says |
| Less work in each turn | `NodeLine::read`, `View::serves`, `Window::review`, `Ranges::memory_bytes` and `must_hurry` had 0.55, 0.30, 0.20, 0.18 and 0.16% of the cores in a burst. That is 1.4% if all vanished. Fewer wake-ups cut them too |
| Reused pages | `BlockPool` reuses them already. A new key's pages must be fresh |

## What stands in the way

| Miss | Roofline | Measured cause |
|---|---|---|
| A put's processor time | 1.6 core-seconds a GB | Fresh pages take 1.1 to 1.4, which is a put less an overwrite. The rest was not profiled again |
| The rows against Valkey | 32 cores over the cost of a call | Ranks use 27 to 32 of the cores in all but the puts of 8 MiB, which use 24. So only a cheaper call helps: to meet its target a small one would have to cost 79 and 28 µs, and a get of 64 KiB 84. [cold-turns.md](cold-turns.md) has what a profile-guided build gains, which these runs did not use |
| Blocks on real machines | About 75 packets for the mean block | It takes 335. No one kind of message has a tenth of those, and each of 20 fragments needs its own exchange |

So the next large step is fewer fragments for small blocks, not fewer messages for each.

## What is left

1. Run the scoreboard's whole `blocks` group on what has landed. Report and Dials have no test of their own.
2. Measure the dials' rule on real machines. It assumes that ranks there see themselves as short of processors, which that run did not record. A dial for 96 KiB may pay.
3. Inventories cost a pushed fragment as many packets as its push. The primary could confirm its committed stripes on messages that it sends anyway, so that only rows that were left out are listed.
4. The commit with the report. Let the commit carry the head, as `Scattered` and the commit are on different lanes. `Primary::take_commit` must take the head out first, pass it to `CodedWrites::on` as a report, and then claim as now. Send `Scattered` only if no call waits.
5. Narrower codes up to 512 KiB. `plan`, `Services::share_of`, `Rewrites::gain_from` and the odds must all know of two codes, and the narrow one needs a fixed part of each crew.
6. A reader sends nothing after a fragment's last piece, so pages that were lent for it often get no receipt, and are not used again. Without lending, the jobs behind the queue were no cheaper.
7. A thread for bulk at nice 5.

## A second reading

A model testing parity compared all three kernels with plain multiplication: 1 to 32 sources, 0 to 32 targets, rows of up to 1,500 bytes, and random alignments.
No byte differed under GCC or Clang, with `-march=native`, with the address, undefined-behaviour and thread sanitizers, or on Valgrind's processor, which lacks AVX-512. The code for other architectures was not run.
It read the pushes for leaks, repeats and dead peers, and found no fault. Its runs of `holdfast chaos` are in [return-storms.md](return-storms.md#a-second-reading).
