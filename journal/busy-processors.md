# Blocks beside small calls, where processors are the limit

[uploads.md](uploads.md) has since replaced the turns, and the rests of puts.

## The problem

[Two runs of 1,024 ranks](full-job.md) on 128 slow cores failed. Small calls alone kept the machines 82% busy, and the links were idle.

| In the coded run | Cause |
|---|---|
| Nine in ten of the 179,000 unserved small calls fell in the two bursts | All ranks began a block at once. Small calls slowed, and their own flow control then let out only 35,000 of 50,000 a second |
| A p99 of 0.4 to 1.3 s for half a minute, from 30 s after a chassis fell silent | 1,024 primaries each rewrote one block after the other, which is a burst that does not end |
| That went on for 20 s after the chassis was back | By the code, each block that was written meanwhile was due again, to save a tenth of its memory |
| 83,000 late transfers, and 22,000 senders taken for slow | Windows took waits for a processor for queues, shrank, and so made more and smaller packets |
| 26 single ranks suspended for silence | Probably [1480](bugs/1480-waiting-rank-is-suspended.md). The records cannot prove it |

The machines sent about as many packets while they stored blocks as under the small calls, so packets are most of the cost.
Small calls get cheaper only by sharing packets, for which they must wait. So their delay rises steeply with the share of the processors that blocks take.

## The rules

Few blocks are under way at once, and those run at full speed. Slowing their pieces would make all of them late, and a late block is copied and coded again.

| Rule | Where |
|---|---|
| While wake-ups take over 4 ms, only a part of a node's ranks move blocks at once: half at 8 ms, an eighth at 32 | `peer/node_turns` |
| While small calls take over 50 ms, for links or processors, a stream of puts rests between blocks, for up to 12 times their length | `flow/bulk_rest` |
| A rewrite rests twice as long if its block is unsafe, 8 times if it is safe, and 256 times if it only widens the code, but a minute at most. A critical one never rests | `Rewrites::ready_at` |
| Windows of pieces, unasked fragments and the wait for the last keeper allow for the wake-ups of a busy rank, not those of one that sleeps | `Lateness::when_busy` |
| A rank codes 256 KiB a turn, not 1 MiB | `coding/policy` |

Rests need a measured delay, so they cannot stop the first block of a burst. Turns can, but need a node with several ranks. So both stay.

## What each gains

1,024 real ranks on 64 machines of 2 cores put 6.8 GB beside 50,000 small calls a second. One run each, with switches. The last three rows ran on other machines.
All six still had [1602](bugs/1602-caller-sleeps-through-due-work.md), which delayed coding, and the first also touched the machines' memory for the first time.

| Turns | Rests | Windows of pieces | Burst, s | Small calls: worst p99, ms | Stall, s | Errors | Slowest call, s |
|---|---|---|---|---|---|---|---|
| | | As before | Over 30 | 2,047 | 5.0 | 1,638 | 3.19 |
| | Yes | Allow for busy wake-ups | 16.2 | 1,292 | 2.5 | 1,040 | 2.47 |
| At least 2 | | The same | 19.0 | 721 | 1.7 | 89 | 1.90 |
| At least 2 | | A floor; fragments unasked; short slices | 12.6 | 730 | 1.2 | 46 | 1.91 |
| At least 1 | Yes | That, and primaries code the smaller blocks | 16.4 | 461 | 1.1 | 1 | 1.91 |
| At least 2 | Yes | Allow for busy wake-ups; short slices; primaries code those. Small calls' limits are loosened | 14.6 | 520 | 1.7 | 0 | 1.94 |

I chose the turns and rests of the fifth row, with the windows of the sixth.

| Not kept | Why |
|---|---|
| A floor under the windows, of 1 Gbit/s times the wait for a processor | It saves a quarter of the pieces, but would flood a slow link beside busy processors |
| Wide windows alone | With 128 ranks on four cores a burst took 9.5 s for 15.9, but small calls stalled for 2.1 s instead of 0.8 |
| Pieces of 256 KiB alone | 8.4 s against 6.5 there: each filled its coder's window, so the keepers were served one by one |
| Repeats that need no turn | Large blocks piled up as repeats, and the p99 hardly changed |
| Looser limits for small calls | They are what keeps an overload flat |
| No yield between slices | No clear change |

My wrong guesses: that the host froze whole cores (a real-time thread was never 0.1 s late in three runs), and that a rank's usual lateness describes a busy one (it was 2 to 3 ms, and the worst 35).
Four cores with 32 ranks each ranked the options differently from real machines with 8, as a rank that codes gets a far smaller share there.

## Coded bursts on shaped links

`bench/bursts.py --copies 0 --nodes 12 --ranks 4` on four cores: 24 MiB a rank, coded as 7+5. Each cell is one run's time over that of plain TCP with the same fragments.

| | Single puts | With `retry_for` | One batch | With `retry_for` |
|---|---|---|---|---|
| 0.4 Gbit/s, without turns | 1.36 | 1.40 | 1.70 | 1.50 |
| 0.4 Gbit/s | 1.41 | 1.25 | 1.48 | 1.42 |
| 0.2 Gbit/s | 1.58 | | 1.48 | |

Turns cost nothing that these runs can show, and with no small calls there are no rests. The wider windows were not measured apart.
**The aim of 1.25 is missed.** At most 7% more bytes were sent, so links are idle for part of the time. [coding.md](coding.md#a-wider-window-in-bursts) has the cause, and a cure that cost too much.

## The verdict

| Error | Now |
|---|---|
| A healthy rank that was 1 s late skipped its burst, and passed | It makes it late |
| Late samples and block calls counted as unserved small calls | They are made late, and a block's lateness counts towards its stall |
| A slow node counted as stopped, and a cut-off node's calls outside the sample were not timed | Both are held to 2 s |
| One thread made a burst's blocks and timed other blocks' calls, which seemed to take up to 2.6 s | Bursts have their own thread |

The page does not say whether memory was touched beforehand, as a process cannot tell that of a virtual machine.

## What is left

- A fragment still costs about seven messages, with its inventory and its drop. Blocks under 1 MiB have a tenth of the bytes and half of the fragments, so narrower stripes for them would gain the most.
- A put that waits for its rest can end `Unavailable`, and its repeat copies the value again. [Turns no longer cost that](bursts-on-busy-processors.md).
- Guests never measure their lateness, so their windows and their deadline do not allow for busy processors. That may be why one share of an audit was never read.
- Copies of whole ranges take no turns and no rests.
