# Brake the return, not the verdict

Supersedes "The brake that we should not have removed" in [slow-or-silent.md](slow-or-silent.md), and the first item of "Left open" in [bad-paths.md](bad-paths.md).
Figures are simulated single runs unless they say real.

## The problem

After a collapse of 8,192 ranks, every rank counted the job's recent suspensions and waited longer for each. That took seven constants, and a real silence
after a few false alarms was acted on after 1.2 to 4 s. It also never touched a first incident, and did nothing about a machine that stayed in and failed a third of the calls.

Smoothly slowed links suspend nobody in the simulator, which is why it had not shown the fault. Real starved machines lose single nodes, one after another, so they
are not stalled as a whole: they drop. With `--slow-loss` the simulator does the same. Here three of 16 machines, each 80% full, are slowed for 6 s:

```sh
holdfast sim overload --nodes 64 --ranks-per-node 8 --domains 8 --gigabits 25 --packet-bytes 60000 --value-bytes 16 --burst 1 --senders 1 \
  --light-calls 38 --nodes-per-link 4 --packets 17000 --warm-up 1 --queue-ms 100 --slow-links 3 --slow-from 0.5 --slow-seconds 6 \
  --link-slowdown 3.5 --slow-loss 0.1
```

## The rules

1. **A node is silent only if none of its watchers hears it.** Any one of its eight watchers used to accuse it alone, on one stalled stream of heartbeats and probes that
   needed a round trip. Now that watcher asks the other seven to listen. Hearing needs no round trip, and TCP does not stall eight connections at once.
   When the node has really failed they send nothing, so the verdict takes no longer.
2. **A node that cannot carry its load leaves once.** Its heartbeats tell of its standing queue. Above 250 ms for 1.6 s, watchers that have none complain, and the council suspends it if no range would stop serving.
3. **A return is slow where nothing shows that the fault is over.** A rank that relapses runs without a stall for twice as long as it lasted, up to 20 s. One that left with a queue
   stays out for 20, 40 and 80 s, unless a test finds its idle link narrow: that test will also show when it is mended.

| Ranks suspended; views; errors in about 117,000 calls | 3.5 times slower, 10% lost | And 20% | 5 times, 35% | 5 times, no loss |
|---|---|---|---|---|
| The brake | 24; 28; 21,800 | 72; 49; 11,000 | 96; 43; 11,500 | 0; 0; 35,700 |
| No brake, and rule 3 | 24; 23; 17,200 | 72; 38; 10,600 | 96; 38; 11,800 | |
| And rule 1 | 0; 0; 34,400 | 0; 0; 59,900 | 61; 48; 66,300 | |
| And rule 2 | 0; 0; 28,300 | 57; 12; 54,300 | 73; 52; 49,200 | 80; 3; 13,600 |

The last row has other work on calls too. At 2.5 times slower with no loss, the machines carry their load and stay, with no error.

**Rule 2 is late for one very weak node.** A node of 16 ranks at a sixth of its speed, under a skewed load, left after 3 to 4 s, with 6,000 errors in 120,000 calls. Since rounds go in chains it leaves
after 6 to 8 s, with 13,000 to 17,000. We suppose that its ranks learn of their queue later, as only a direct round has a first answer. Without the wait of 1.6 s it had left after 1 to 2 s.

**The wrong guess was that fewer suspensions are better.** Rule 1 does what it was built for, and the errors rise two to five times: the false verdicts had been removing machines that were
better out. Rule 2 was written in answer. It removes a machine that queues, but not one that mostly drops, as the windows then keep its queue short. So **a very lossy machine now costs more errors than it did.**
We kept rule 1 because a verdict on silence ignores the floor, and its urgent copies are what fed the collapse. A measure of loss, with the care of rule 2, is the missing piece.

| Rule 2 | Errors at 5 times slower | Seeds of 1,000 `--overload-alone` with a suspension |
|---|---|---|
| At 533 ms, at once | 36,100: nobody leaves | |
| At 400 ms, at once | 4,100 | 1 of 600 |
| At 250 ms, at once | 1,400 | 9, all bursts of large values |
| **At 250 ms, for 1.6 s** | 13,600 | 0 |

It also showed that the chair may sit on the weak machine, and then never decides. Other seats now pass over a seat whose node is complained of.

| Estimators of slowness that membership reads | b7aa303 | With the brake | Now |
|---|---|---|---|
| Own late timers | 1 | 1 | 1 |
| Round trips | A mean | Two peaks and a standing queue | The same three, from one class |
| Job-wide | False alarms, mass suspicion | Incidents, nodes that were soon back | None |
| An accusation's life | 1 | 0 | 0 |
| Probation | 1 | 1 | 1 |
| In all | 6 | 7 | 5 |

The standing queue used to serve only routing, and so was not counted.

## Tried, and taken back

**A verdict that ignores slow answers from elsewhere** (f262c56 to ee90cbd). With rule 1 the verdict on a whole node seemed to need no round trip. Beside a machine that lost 15% of its packets,
a silent chassis was then out after 240 to 320 ms instead of 450 to 570. But on 2,048 real ranks it gained nothing (350 ms, against 315 to 393), and a load that began on cold links got seven healthy nodes
suspended. That this was the cause is our reading of that run. So earlier *failures* no longer delay a verdict, but slow *answers* in the last few seconds still do.
A way to have both: accuse early, and let the council count such accusations only if they cover half a domain.

**Not waiting for the last nodes of a domain**, once half are accused. It changed none of four simulated runs.

**Eight clean probes to vouch for a cut**, not five. A node that loses 35% of its packets then passed for a cut in 0 of 32 seeds instead of 3, but one test's twelve cut pairs took 4.1 s to settle.

## Where a silent chassis's stall goes

The rows of 0.9 to 1.6 s on 2,048 real ranks cover the cut's whole 45 s, and a 1.6 s there can be a lone call half a minute later. The cut itself stalled 0.68, 0.80, 0.69 and 0.97 s in four runs:

| Real | Ends at |
|---|---|
| The first nodes are suspended | 240 to 270 ms |
| The whole chassis is | 315 to 395 ms |
| Origins have the view, and send their calls again | 350 to 450 ms |
| Most of those are answered | 600 to 700 ms |
| Those through the one or two weakest machines | up to 970 ms |

So half of it is the backlog, on machines whose calm calls already take up to 200 to 450 ms. The simulator's 0.22 s was on idle links. With three machines slowed 1.9 times and a round trip of 3 ms it gives 0.72 to 0.99 s too.

Three of four ranges that the chassis touches keep their primary, yet all their calls were sent again. Now a primary keeps its waiting gets for its next generation:

| Stall, ms | Chassis 1 | 2 | 3 | No weak machines |
|---|---|---|---|---|
| All are sent again | 867 | 716 | 993 | 356 |
| Gets are kept | 761 | 676 | 802 | 326 |

Keeping small writes too would spare a quarter as many again. The target of 0.5 s needs machines with more room.

## A dial that waited 5 s

A dialer whose hello has been acknowledged has nothing in flight, so if the listener's end is reset, nothing tells it. Shortening the wait would give up on paused peers, and TCP's own keep-alive starts at a second.
The dialer now sends 32 zero bytes after 200 ms, and as its wait doubles. A paused peer's kernel acknowledges them, and one that has lost the connection resets it. A goodbye that is lost in the same way still waits its 2 s.

Real, 21 bursts of resets on 16 nodes (`bench/bad_links.py resets`): four stalled 5 s before, with 2,955 errors in all. Now the longest stalls 2.0 s, with 65.

## A narrow link

Over 120 seeds, a node at 20 Mbit/s was readmitted while still slow in 12. The test of its return passed when its port never looked idle, and its old blocks were still queued. That test now waits for the backlog, and 80 of 80 seeds
keep the node out and bring it back. It is out after 3.8 to 12.3 s (median 5.3), so **3 s is still missed**: the blocks that were under way queue for one to two seconds, and a verdict needs two or three round trips through them.

## The table on real processes

[docs/faults.md](faults-0.4.0.md#bad-links-and-repair-under-load) has it. The links' rows are from 7f7569b. The repair rows are from an earlier build, without the last two fixes, and shared their cores with test suites.
Keys still return 1.2 to 1.4 times later in a flood than without; nothing here worked on that. Of the two sets of runs of twelve cut pairs, the earlier (ee90cbd) had the one that stalled 10 s, which two repeats of its seed did not show.

## Not found: the tail on 512 ranks

The calm p99 that rose from 3-11 to 4-37 ms ([measurements.md](measurements.md)) did not show on 64 ranks and 4 cores: 5.6 and 6.2 ms at b7aa303, against 3.2 and 8.9. Runs of 512 ranks on a shared machine were all noise.

## A wait that was collected late

The first real run of the table broke promise 4: a cut-off rank's wait of 200 ms ended after 3 s. A queue's submit waits for room until its oldest call is due, and did not count waits. That had been hidden until
a rank with a full window began to hold submits back.
