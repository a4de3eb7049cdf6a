# The stall on many machines

Continues [scale.md](scale.md). The current figures are in [docs/scale.md](../docs/scale.md).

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

## What to try next

1. Repeat the third run now that [stale writes are answered](seeds-that-failed.md#a-request-that-is-never-answered). If a probe still starves, run it in the simulator with one port for eight nodes at 60% of the packets that they need.
2. A machine that stays far below its load should leave once and stay out. The others have room, and nothing takes its ranges from it today.
3. A lone call still ends at 1.6 s every few seconds while the p99 is 0.2 s. It sets the stall of the good runs.

## What the harness lacked

A job that could not close lost its records, and one stall figure covered five events. `holdfast chaos` now keeps its records when it is interrupted, and gives a row
for each event. Its count of healthy suspensions still begins with the load, so it misses those while the data is stored; run 3 had nine views by then.
Counting a machine's TCP segments gave 32 a call. That was wrong: it seems to count the tunnel's own as well, and loopback shows 14 ([packets.md](packets.md)).
