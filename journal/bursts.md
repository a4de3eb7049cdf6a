# Bursts: keep every byte, and keep every link busy

This supersedes the order of blocks in [moving-blocks.md](moving-blocks.md), and the limit on kept pieces in [bug 109](bugs/109-large-put-starts-from-nothing.md).

## The problem

On 256 ranks, 60 GiB in blocks of up to 8 MiB were never stored ([bug 1020](bugs/1020-burst-sends-its-bytes-again.md)), nor was a burst of arrays
([bug 1021](bugs/1021-repeated-array-starts-from-nothing.md)). When many ranks share a link, even one block from each takes longer than a call may, so every put is late.
The aim was 1.25 times what plain TCP needs for the same bytes between the same nodes.

| Option | Verdict |
|---|---|
| Admit only the blocks that can finish in time | Not built. A link's users are on all nodes, so they would have to agree. The origins' random pause is the cheap form of this, and leaves links idle. It cannot help where one block needs over 1.6 s |
| Let a transfer go on after its call has failed | Not built. If the put is not repeated, that takes the links from calls that could succeed |
| **Make lateness free: a repeat goes on from what each holder has** | Chosen |

## What is kept

| Bytes | Before | Now |
|---|---|---|
| Part of a value | 16 MiB of puts, and two answers | Also half of the free budget. The other half is for blocks under way |
| A whole value whose write was cancelled | Dropped | Kept. The receiver watches it, and keeps it if its other owners let go without storing it |
| Pieces on their way at the deadline | Dropped | Added. The repeat waits for them, for at most 0.4 s |
| Pieces that were pulled just after an empty pull | Pulled twice: up to 0.8% of all | No pull follows until its answer |
| A value that its origin offers again | Pulled again by all ([bug 1022](bugs/1022-patient-put-is-sent-twice.md)) | It keeps its name |
| A staged value, while a slower follower pulls | Dropped after 10 s | Kept for the write's time |

A write is cancelled in many places. Watching its value's owners needs no call in any of them. A repeat also keeps its turn, so younger blocks cannot starve it.

**A trap.** An origin that never sent a value's last byte says `Unavailable` by itself. A primary with the whole value from an earlier try could order that very write.
So a kept value always counts as one byte short.

**The pause** of `BlockWindow` stays for callers that do not repeat their puts, as their late bytes are lost. One repeat lifts it for 30 s.

## Which block is pulled next

With nothing wasted, links still idled. A receiver pulled its oldest block alone, so it waited whenever that sender's link was busy: head-of-line blocking.

Simulated time over the busiest link's limit, without the probes of path tests. The mean is of 13 bursts, of 4 to 16 nodes of 1 to 64 ranks. One run each.

| Rule | Mean | 5 nodes of 4, batches | 8 nodes of 1, `retry_for` |
|---|---|---|---|
| Oldest first, as before (two runs) | 1.30 | 1.25 | 1.78 |
| That, with no head start for blocks under way | 1.31 | 1.25 | 1.76 |
| That, and origins offer all their blocks at once | 1.34 | 1.30 | 1.90 |
| Oldest first, and chains never turn or change source | 1.27 | 1.26 | 1.75 |
| Equal pulls for each block | 1.20 | 1.20 | 1.39 |
| Equal pulls for each sending node | 1.18 | 1.13 | 1.35 |
| That, and four blocks from each origin | 1.19 | 1.16 | 1.40 |
| Equal for each node, but first tries go one at a time after a late block | 1.20 | 1.16 | 1.35 |
| That, and no change of source | 1.20 | 1.17 | 1.44 |
| **That, and chains do not turn** | 1.17 | 1.15 | 1.32 |

We had guessed that origins offered too little. More blocks only made it worse.

Spreading makes all blocks a little slower, which costs callers that do not repeat. Calls served a second in `holdfast sim overload --gigabits 1 --seconds 30`, one seed:

| 8 nodes | 8 ranks each, puts of 8 MB, 280 a second | 1 rank, puts of 1 MB, 1,800 | 1 rank, gets of 8 MB, 200 | 8 ranks, the same gets |
|---|---|---|---|---|
| b9d89b05 | 16.9 | 133 | 86 | 101 |
| Keeping alone | 17.8 | 142 | 96 | 102 |
| Always spread | 18.1 | 139 | 121 | **57** |
| **Spread, but not first tries after a late block** | 18.6 | 146 | 111 | 92 |

So the last case lost 9%. The gets have few keys, and may have gone on from each other's pieces.

**Chains.** A primary turned its chain whenever a block was slow between two followers ([bug 523](bugs/523-cut-between-followers.md)), which in a burst is always.
My first rule took a slow first follower as the sign of full links. That broke the case of bug 523, whose blocks are slow everywhere. Now a follower says when a slow
block has been offered to it, and the chain turns only without that word.

## Arrays

| Option | Verdict |
|---|---|
| Repeat a late chunk's put within the call | A chunk that its own rank turned away looks like one whose range is down, so errors would come late |
| **Leave the upload open for the writer's next put** | Chosen. It costs the chunks' room for 60 s if there is none. The writer frees them sooner if another of its arrays ends `Full` |
| End the upload if no chunk was stored yet | Tried. The next one's chunks have other holders, so the kept pieces were useless: 2.45 times the bytes at 80 Mbit/s |
| Compare the kept chunks at the start of each try | Quadratic in the array's size. Only the try that commits compares them, by hash and by version, which also finds a chunk that a recovery lost |
| Keep a failed read's chunks | Twice the array's memory, with nothing to free it. A read asks again within the call, but only for a chunk that was arriving |

## Measured

Real processes on four cores of a crowded machine, one run each, by `bench/bursts.py`. Seconds, and their ratio to plain TCP's. Unless stated, 6 nodes of 8 ranks put 24 MiB a rank, with 4 copies.
All figures are from before slow nodes were judged by the work that they hold up. The probes of the path tests that this replaced were up to a tenth of all bytes.

| Links | Load | Repeated by the caller | With `retry_for` |
|---|---|---|---|
| 0.8 Gbit/s | Single puts, at b9d89b05 | 28.6, 3.10\* | 11.0, 1.23 |
| 0.8 Gbit/s | Single puts | **13.7, 1.50**\*; in an earlier build 10.8, 1.19 | 10.6, 1.18 |
| 0.8 Gbit/s | One batch | 10.0, 1.11 | 10.2, 1.11 |
| 0.8 Gbit/s | One array | 10.0, 1.11 | 10.8, 1.21 |
| 0.8 Gbit/s | 4 nodes of 64 ranks, 4 MiB each | 14.5, 1.24 | 12.8, 0.93 |
| 0.08 Gbit/s | One put of 8 MiB | 37.9, 1.13 | |
| 0.08 Gbit/s | 4 ranks a node, an array of 12 MiB | 27.7, 1.14 | **36.4, 1.42**\* |
| 2 Gbit/s | Single puts; an array | 4.3, 1.12; 4.3, 1.20 | |
| 4 Gbit/s, which the cores do not fill | The same | 2.7, 1.17; 3.1, 1.22 | |

\* Beside other jobs or a build on the same cores. Beside a build, 2 and 4 Gbit/s gave 1.08 to 1.27.

Calls a second on loopback, 8 ranks, in three alternating runs of 1.5 s:

| | b9d89b05 | Now |
|---|---|---|
| Puts of 1 MiB | 1,218, 1,242, 1,256 | 1,223, 1,341, 1,264 |
| Puts of 8 MiB | 171, 147, 149 | 146, 147, 149 |
| Gets of 1 MiB | 5,710, 5,157, 5,233 | 6,234, 4,901, 4,574 |

`bench/calm.py` had none of 680 loads refused. When a node lost power amid puts of 4 MB, small calls stalled 382 ms at the median of 24 simulated seeds and 558 at most; at b9d89b05, 361 and 630.

## What is left

- With one rank a node a burst takes 1.4 to 1.5 times the links' limit (simulated), where real TCP takes 1.15. Batches of 1 MiB on 16 nodes take 1.44 (simulated).
- The two runs of 64 ranks a node suspended 2 and 3 healthy ranks, and an early one at 0.08 Gbit/s one. That was not traced.
- In a store with little room, blocks of 32 MiB lost kept pieces, and 8% of the bytes were sent twice (simulated).
- A checkpoint's part that is put a second time in one step has a new key at each try, and so begins from nothing.
