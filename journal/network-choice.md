# Choosing the job's network

## The problem

Each rank used to announce the local end of whichever connection reached rank 0. With `ib0` on three of six nodes, those three announced
addresses that the others could not reach, and half of large puts failed. The launch passed, as in a job of 24 ranks both parents of the tree are on
rank 0's host, which was on both networks. An outage of 0.4 s made every rank's first dial fail, and so chose the management network for good.

## The design

How a rank reached rank 0 no longer decides anything. It reports its address on each of rank 0's networks, from its interfaces and routes, with
no traffic. Rank 0 orders the networks that all ranks are on, and the launch is the test: a roster that fails is followed by one for the next network.

| Option | Verdict |
|---|---|
| Every rank dials each of rank 0's addresses, and reports which worked | Multiplies the load on rank 0, and proves only paths to rank 0 |
| Compare subnets and test nothing | Misses a dead cable, a firewall, and two fabrics with one subnet |
| The launch tree as the only test | Passed the original fault |
| The tree, and each host dials up to 16 others | Chosen. All pairs up to 17 hosts, and 32,000 connections for 2,000, spread evenly |

The last check needs only the TCP handshake. A rank that is ready leaves new connections in the kernel, and a slow process should not cost the job its fabric.
Beyond 17 hosts, a fault between just one pair can go unseen, and is then a partition like any other.

A network is given up after 5 s. No design avoids that timer, as an outage and a dead fabric look alike until one ends. It costs time only when a network that all ranks have is broken.
Interfaces that are down or have no carrier still count, as that is what an outage looks like from the node.

Ranks whose `HOLDFAST_ADDRESS` settings name two networks are refused, even where every host is on both and it would work. Such a job
depends on both networks, and takes no spare that lacks either.

## Restarts

A restarted rank finds its address from the view: the interface whose subnet holds a rank's address. From outside that subnet it must first pass the same check of 16 hosts.
Inside it, it need not, or one silent host would hold up every restart. A spare that reaches no rank cannot tell a live job on another network from a dead one whose successor
is about to start, so it waits for the timeout, and then names its interfaces.

## Measured

Network namespaces on one busy 32-core machine, each with `eth0` and `ib0` and four ranks. The switch of `ib0` was off as the ranks opened. One run each.

| Hosts | Outage | Before | Now |
|---|---|---|---|
| 6 | 0.4 s | `eth0`, unannounced | `ib0`, after 0.54 s |
| 6 | 3 s | `eth0`, unannounced | `ib0`, after 3.7 s |
| 6 | 7 s | `eth0`, unannounced | `eth0`, with the reason logged |
| 24 | None | `ib0`, after 0.05 s | `ib0`, after 0.07 s |

`startup_bench 2000` opened in 0.59 and 1.26 s, against 0.54 and 0.94 s before, in alternating runs. Each rank now lists its interfaces and reads the boot ID, and there
all of them share one kernel.
