# Two hours on one machine

`bench/soak.py` at its defaults, with coding on and `HOLDFAST_MEMORY=1GiB`.
32 ranks on 16 nodes held 3.3 GB on three cores, while the machine's other cores built and tested.

## The first run

This was at cd652151, before the pacing for busy processors. It had 120 faults, 20 bursts and 40 snapshots, at 2,283 calls a second. **It failed on descriptors alone.**

| Measure | Result | Limit |
|---|---|---|
| Promises | All five kept; 2.8 million calls checked | |
| Healthy ranks suspended | 0 | |
| Longest stall: a small call; a block | 0.83 s; 3.46 s | |
| Slowest call | 1.83 s | 2 s |
| Restored into 10 nodes | None of 4,110 audited keys and 1,866 blocks differ | |
| Memory, last round against the second | 1.07 | 1.1 |
| p99 | 0.98; rounds ranged from 39 to 130 ms | 1.5 |
| Descriptors | **1.17** | 1.1 |

The job's descriptors, in every second round of 20: 2,794, 3,061, 3,192, 3,406, 3,523, 3,461, 3,267, 3,111, 3,069, 3,279.
They rise for an hour and then fall for 40 minutes, which a steady leak would not do. The first guess was that links merely open on demand, and close when a rank
restarts. That was wrong.

Repair moved 249 GB, which is 76 times the data. A block is rewritten whole when too many of its keepers are away, and here a quarter of the job left 40 times.

## What the descriptors were

32 ranks with two lanes to each other have at most 1,984 ends of links. Guests, files, timers and the like add about 900. So 3,523 was some 600 more than a full mesh.

The script now counts descriptors by kind from `/proc`, and pairs the two ends of each connection. Its measure and its limit are unchanged.
After the first power loss of a short run, 202 connections had no other end, and the surplus went to the four nodes that had lost power. No other kind grew.
This is [bug 1700](bugs/1700-links-to-replaced-processes-stay-open.md): nothing closed an idle link to a process that a restart had replaced.
Each power loss added such links, and each kill of a survivor removed those that it held, which explains a count that both rose and fell.
The budget of 384 links a rank bounded the leak, so no job would have run out of descriptors.

| Option | Verdict |
|---|---|
| TCP keep-alives on every link | Not built. An idle job of 16,000 ranks would probe millions of connections |
| Close every link that has been idle for some time | Not built. A failover needs its idle links open |
| Close a rank's links when it is suspended | Not built. A paused rank would have to dial them all again, just as it catches up |
| **Say goodbye on a process's links once a view has replaced it** | Kept. It costs one packet for each such link, and a pass over the links for each view. Messages that are queued still go |

A replaced process that still runs is told so as before: it dials again, and its heartbeat is answered with the view.

Runs of nine minutes (`--rounds 6 --period 15 --megabytes 10`), one each:

| | Descriptors, by round | Growth | Memory | p99 | Longest stall | Errors on healthy ranks | Promises |
|---|---|---|---|---|---|---|---|
| e3115110 | 2,657, 2,772, 2,992, 3,126, 3,137, 3,188 | **1.15** | 0.93 | 1.01 | 3.18 s | 100 | Kept |
| With the fix alone | 2,663, 2,590, 2,717, 2,692, 2,648, 2,616 | 1.01 | 0.96 | 1.19 | 2.78 s | 166 | Kept |

One run each cannot say whether p99 and the errors differ by more than chance. The rounds' p99 ranged from 23 to 63 ms before, and from 24 to 53 ms after.
Half of the extra errors came at the moment of a power loss, before any process had been replaced, and a third in pauses.

## The second run

This was at 3fb0a301, which has the fix but not the release's last changes.

Only its first 50 minutes are recorded here. Medians of six counts in a row ranged from 2,572 to 2,792 descriptors, with no trend, and at most 4 were half open.

**A few half-open connections remain.** After 50 minutes three had lasted, for up to 42 minutes. Each had been dialed from the chassis that is partitioned, and had been silent since a partition began.
One outlived three restarts of its dialer's node, so it is no link between ranks. I infer that they are guests', but a rank cannot be asked.
A gateway drops a silent guest only when it needs its place, and it has a sixteenth of the rank's sockets for guests. That is not changed: a keep-alive would also drop idle guests during a short cut.

## The third run

This was at 6ea51082, before the fixes that followed the run of 16,000 ranks. **It failed on p99 alone.**

| Measure | Result | Limit |
|---|---|---|
| Promises | All five kept; 2.8 million calls checked | |
| Healthy ranks suspended | 0 | |
| Longest stall | 0.86 s | |
| Slowest call | 1.91 s | 2 s |
| Restored into 10 nodes | None of 4,110 audited keys and 1,866 blocks differ | |
| Memory, last round against the second | 1.06 | 1.1 |
| Descriptors | 1.02 | 1.1 |
| p99 | **1.91**: 42 ms against 22 | 1.5 |

By round, p99 was 55, 22, 57, 49, 28, 62, 44, 30, 38, 35, 49, 39, 64, 37, 32, 21, 42, 34, 18 and 42 ms. The median is 41 in the first hour and 38 in the second, so I see no drift.
The machine's other cores were loaded unevenly, and the script compares two single rounds. I left its measure and its limit as they were. A run on a quiet machine would settle it.
