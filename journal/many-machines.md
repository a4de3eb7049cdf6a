# The stall on many machines

Continues [scale.md](scale.md). The current figures are in [docs/scale.md](scale-0.4.0.md).

Each change to membership and flow control went to real machines within minutes of landing: 32 or 128 virtual machines of 8 cores, with
64 ranks on each. **Three defects that decided the result showed nowhere else**, though each rule had passed in the simulator.
A fresh set of machines is a fresh draw of noisy hosts, so two runs of one commit can differ more than two commits. Read the causes, not the ratios.

## 2,048 ranks

The same job each time: 77,000 calls a second; a chassis is cut for 45 s, a node paused, and 5% killed and restarted. Stalls are of small calls.

| Commit | What was new | Cut | Return | 5% | Errors | Healthy suspended | Views |
|---|---|---|---|---|---|---|---|
| The protocol of b7aa303 | | 2.6 s | 21.6 s | 5.8 s | 278,973 | 392 | 612 |
| bcc2c35 | Dials expire; quiet when cut off; one proposer | 4.5 s | 10.0 s | 2.5 s | 28,422 | 445 | 225 |
| 5a12a18 | One peak; whole-node evidence; learners off the log | 1.6 s | 11.3 s | 3.8 s | 27,040 | 1 | 71 |
| 7b44255 | Path tests; hops admit | 2.5 s | 3.0 s | 2.6 s | 1,660 | 120 | 142 |
| 9bedcdb, run 1 | The brake; back-off by node; fewer ACKs; stricter disputes | 1.6 s | 0.55 s | 1.0 s | 8 | 0 | 38 |
| Run 2 | | 5.9 s | 8.7 s | 2.3 s | 31,692 | 64 | 85 |
| Run 3 | | 0.94 s | 1.6 s | 1.2 s | 20 | 0 | 55 |

In the first row some restarted ranks also died of `Closed`, and one call took 2.04 s.

**The wrong guess was that a big job fails evenly.** At bcc2c35 the log showed healthy ranks suspended on just a few machines, and those
that we checked had lost 15 to 36% of their processor time to their hosts. Such a machine's eight nodes share one packet queue, which then stands at
hundreds of milliseconds and drops, while the rest of the job sees 2 ms. The simulator had given every node a port of its own. Suspending
those ranks bought nothing: with a chassis out already, each suspension took ranges below the floor.

At 7b44255 all 120 healthy suspensions came from the new path tests, which took a full port for a bad path. See [bad-paths.md](bad-paths.md).

At 9bedcdb all 2,048 ranks got one block of 8 MiB in 1.1 to 1.6 s, with no failed try.

## 8,192 ranks

245,000 calls a second offered, and the same faults.

| Commit | What was new | Served a second | Stall | Errors | Healthy suspended | Views |
|---|---|---|---|---|---|---|
| aa596bf | As above, up to path tests | 167,000 | 97 s | 13.5 million | 23,361 | 672 |
| c982c70 | A brake on series of suspensions; repeats rationed; no new links for retries | 231,000 | 35 s | 1.3 million | 1,960 | 399 |
| d908c95 | A domain goes whole only if cuts touch half of both sides | 237,000 | 54 s | 559,000 | 85 | 147 |

The second run was stopped in its audit, after half the keys, by the time limit that we had set.

**The first run collapsed for good, before any fault.** Five machines had lost about half their processor time. Their ranks were suspended at seven views a
second. Within 3 s their partners' machines were resending 8,000 segments a second too, at 6 s ranges fell below the floor, and from 10 s on every machine
stood at its packet limit. The loops:

| Loop | Evidence |
|---|---|
| Every view that suspended anybody reset the origins' windows, so flow control was off when it was needed | By reading; 9.1 million calls were sent again |
| A repeat went by another first hop, which meant a dial | A machine's sockets grew from 15,000 to 19,000 in 6 s |
| Nothing saw the whole job, as we had just deleted the two estimators that did | 1,930 healthy ranks suspended by 10 s |

We tried to get the same at 2,048 ranks by taking half the processor time of three machines. That run had no view at all. Size is part of the cause,
probably through the number of links that lose packets at once.

**The second run suspended three whole chassis.** Two starved machines in different chassis lost packets to each other. That is eight nodes a side, and
three were enough for the rule that settles a cut between domains. It had been tested on chassis of four nodes.

**The third is calm, and still breaks P5.** About 250 calls a second fail throughout, and repeated probes of a few ranges go unanswered for up to 54 s.
Hops gave up 220 requests a second as late, which nearly matches. So our guess is that hops' windows towards a starved node keep a standing queue, in which
a repeated call is no better off than a new one. That is not shown. The run at 2.5 times the load starves a probe for 45 s in the same way.
The brake also has its price here: the real silence of the chassis came after several false alarms, and took 3.5 s to act on.

That guess was half right: see [starved-calls.md](starved-calls.md).

## After the windows were mended

| Ranks | Commit | What was new | Served a second | Stall | Errors | Healthy suspended | Worst machine lost |
|---|---|---|---|---|---|---|---|
| 8,192 | Before 83d1a74 | Fair windows; a quarter of the data | 241,000 | 3.9 s | 17,978 | 24 | 28% |
| 8,192 | Before 72e159a | Chains; no brake on suspensions; a quarter of the data | 241,000 | 4.2 s | 18,144 | 88 | 31% |
| 8,192 | 60d996c | | 241,000 | 3.4 s | 10,017 | 56 | 25% |
| 2,048 | ff6b807 | Fair windows | 77,000 | 1.8 s | 32 | 0 | 28% |
| 2,048 | Before 72e159a | Chains; 28 GB in 5 copies | 93,000 | 6.2 s | 1,900 | 0 | 9% |
| 2,048 | b7ee1e5, three runs | | 77,000 | 2.0, 7.0, 3.4 s | 47; 48,636; 7,995 | 0, 62, 35 | 37, 23, 44% |
| 2,048 | 2a83c01's source, three runs | Other machines; the queue's fix | 77,000 | 1.6, 3.8, 1.4 s | 1; 520; 0 | 0 | 17, 21, 14% |
| 2,048 | b7ee1e5 | 2.5 times the load | 135,000 | 11.5 s | 7.1 million | 126 | 50% |
| 16,000 | b7ee1e5 | Offered 750,000 | 360,000 | 42 s | 55 million | 3,162 | 46% |

- **The machines decide more than the commit.** The two sets of three runs have the same protocol.
- The 6.2 s were 40 ranges that had lost three holders of five. Their 520 MB had to leave two nodes, at about 100 MB/s.
- Two runs at b7ee1e5 had a call of 2.1 and 2.4 s on a rank of the chassis that was cut off. That was the queue's wait for room, fixed in bdc2872; the three later runs had none.
- In the run with 7.0 s the audit missed 2,004 keys, which is four whole shares. A share begins with its blocks, and a rank gives up after 30 s of failures on one key. One machine was dropping packets then.
  So we guess that a block could not cross it in time. It is not shown, and it counts against P5.
- A killed chassis of 512 ranks restarted at once on 8 machines, and all rejoined (ff6b807). One of those machines was then suspended while it was refilled.
- A snapshot's cut took 4.2 s on 2,048 ranks at 97,000 calls a second. Its files could not be written, as the machines share no file system.
- With the load 0.5 s after `open`, one run suspended 7 healthy nodes, while the verdict on a node did not allow for slow answers. With that rule back, one run suspended none.

## 16,000 ranks

**The first try, with 200 GB of blocks, never reached its load.** Each machine was to take in 120 MB/s, and the worst had lost 60% of its processor time. On 230 machines some put had not got through after 120 s,
so the harness gave up. The job itself was calm, with one false suspension. The rehearsal, with as much for each of 32 machines, had stored it all in 40 s, but its worst machine had lost 9%.
We should have rehearsed with a starved machine: among 250 there always is one. A put of 8 MiB starts again from nothing at each try, so a path that needs over 1.6 s for it never delivers it.

The second try had 16 GiB in blocks of up to 1 MiB, **which is an easier load than was asked for**. It served 1,440 calls a second for each machine. The job of 8,192 served 1,880, and one of 2,048 up to 5,000, all at 70,000 to
90,000 segments a second by the machines' own count. So a larger job shares fewer packets between calls, and the machines' limit is packets. The median machine was 54% busy, and still dialed 180 times a second.

**The detector was the worse half.** It suspended 895 healthy ranks in the first 10 s, before any fault, and never settled. Deleting the brake on series of suspensions cost nothing at 8,192 ranks with room, and probably much here.
We have no run with the brake at this size to compare. The run at 80% of what was served was not made: the failed first try had used its machine time.

## What to try next

1. Run 16,000 ranks at 290,000 calls a second, and 8,192 at twice their capacity, which should show the same flapping at half the cost.
2. Under a job-wide overload, a silent node is no worse than its neighbours. Find what still makes the difference between them look like a failure.
3. Let a repeated put go on from the pieces that have arrived, as a get does.
4. Find what the steady dials at 16,000 ranks are for.

## What the harness lacked

A job that could not close lost its records, and one stall figure covered five events. `holdfast chaos` now keeps its records when it is interrupted, and gives a row
for each event. Its count of healthy suspensions still begins with the load, so it misses those while the data is stored; run 3 had nine views by then.
Counting a machine's TCP segments gave 32 a call. That was wrong: it seems to count the tunnel's own as well, and loopback shows 14 ([packets.md](packets.md)).
