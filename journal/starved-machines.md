# Telling a starved machine from one that the job fills

Adds to [slow-nodes.md](slow-nodes.md). Figures are real unless they say simulated.

## The problem

In a job of 1,024 ranks on 32 machines, 80 busy loops ran for 20 s on the four cores of one machine, which held four nodes. The job's p99 stayed at 250 to 600 ms, against 35 when calm
and 140 in the repair just before. A small call stalled for 2.13 s. One node was suspended, after 7.5 s. Our tests of starvation had stopped one or two lone nodes with signals, beside links that were far from full.

It was reproduced on five cores. Each was a machine with its own network namespace, a link of 500 Mbit/s with an MTU of 60,000, and four nodes under `holdfast chaos`. One got the busy loops.
Compilers ran on all five cores throughout, and took 10 to 30% of them. There were two causes.

1. **The link acquitted the node.** A late node was slow only if its machine's link carried under a third of what a peer's did in a trial. The kernel takes packets in whether or not the ranks run, and the counters
   cover all nodes of the machine. The cluster's starved machine took 5,200 to 10,500 packets a second, and its peers about 10,000. In the reproduction a starved rank had 2% of a core where a peer was offered 25 to 50%,
   but its link mostly showed over half of the peer's rate. With unlimited links the old rule did suspend all four nodes, in 4.6 s, as a trial then far outruns any load.
2. **A probe waits far less than work does.** The scheduler runs a thread soon if it has slept. Beside 20 loops, probes took 5 to 10 ms against the peers' 1 to 3, which is at the edge of late, while the job's p99 was four times the calm one.

We had also suspected too small a panel, the examiner's own lateness and the council's limits. None needed a change.

## The rule

A node is starved if all of this holds against at least half of the others in a survey.

| Condition | It spares |
|---|---|
| In three of four periods the rank wanted a processor for most of the time, and was offered under a third of the peer's share | A node of half speed, a short disturbance, and a job that is busy everywhere |
| Its probes took twice as long | Waits that hold up nothing |
| Programs outside the job left it under three quarters of what they left on the peer's machine | A machine that the job itself fills, as after a restart |

The first figure was already in every answer. It is steady where probes are not: 0.026 to 0.030 beside the 20 loops, and 0.10 to 0.33 on the peers. No trial is needed.

The last figure is new. It is the user time of the job's processors in `/proc/stat`, less that of the ranks' processes, which are found through their boards' sockets. It was 0.36 to 0.45 against 0.67 to 0.91.
Time in the kernel is left out, as it may be the job's own packets and pages. So is time lost to a virtual machine's host.

A suspended node has no work, so it stays out while it is offered under half of its peers' share and the last condition holds.

## Options

| Option | Result |
|---|---|
| Ignore the link where a rank waits for a processor | Not built. Eight busy ranks to a core are offered an eighth each, so it would suspend the machine that is being refilled |
| Compare with the fair share, cores over ranks | Not built. We estimated 1/28 for the starved machine and 1/16 for a healthy one with two threads a rank, which is too close |
| The new figure, for nodes whose probes are late | Beside 20 loops it suspended one node of four, after 5.2 s |
| Let a node return once its probes are prompt | Beside 20 loops all four returned after 9 to 13 s, and were suspended again |
| Keep it out while other programs run at all | Not built. Where they fill every machine's idle time, an idle node would never return |

## Results

The p99 is that of the healthy ranks' small calls, in steps of 2 s. With the rule it is taken once the nodes are out. Only the last run of each row had the final code. The host grew busier meanwhile.

| Starvation | Before | With the rule |
|---|---|---|
| 40 loops beside 8 ranks at 250 calls a second | Nobody out in two runs. p99 230 to 1,290 ms, and 12 to 17 when calm | All four out after 2.1, 4.3 and 2.4 s. p99 17 to 32 ms, and 19 to 31 when calm |
| Its longest stall of a small call | 1.36 and 1.65 s | 1.04, 0.77 and 1.26 s |
| 20 loops beside 16 ranks at 50 calls a second | Nobody out in two runs. p99 45 to 78 ms, and 12 to 26 when calm | Out after 2.2 and 2.6 s. p99 23 to 51 ms, and 16 to 46 when calm |
| Simulated: 1, 4 and 8 nodes on the machine | Only the lone node went | All out after 2.3 s |

No healthy rank was suspended in those runs, nor in four that filled all five cores with two bursts, a machine's restart and a pause. Their p99 was 0.4 to 1.2 s, and no node was reported as slow.
Three of them had 32 ranks on each core, beside the compilers, and broke the bound on a call's time: the slowest took 6.6, 8.4 and 15.9 s. So did two runs of the old code, with 3.9 and 6.0 s. That difference was not traced.

## What it costs

A probe and its answer are one byte longer. The machine's figure is asked for only in a survey that has seen a rank short of processor time, and a rank reads it at most four times a second.
A reading opens one file for each rank of the machine. With 32 ranks on each overloaded core, all opening and reading of `/proc`, the older gauges included, took under 2% of the job's processor time.

The extra byte once tipped `BlockBursts.GetsCrossEachLinkOnceAndKeepItBusy` over its limit, at 7.02 s against 6.92, or so we infer. It passes again since surveys became sparser. Its spread was not traced.

## Left open

- Until the nodes are out, calls wait for them as before. The cluster's stall of 2.13 s came within 4 s of the start, so it may recur.
- The old rule alone judges a machine that is starved by its host, by the kernel or by the application's own threads, and a single starved core among many. So it does where a rank cannot see the others' processes.
- The old rule still suspends a node that its own job starves, if its link carries under a third of a peer's. Simulated, with ranks that wait for 92% of the time, a lone node went in 3 of 6 seeds.
  Machines of 4 and 8 nodes stayed in all 12. Sparing it would also spare a node that the application's threads starve.
- The log gives the reason as messages that queue for too long, and does not name the other programs.
