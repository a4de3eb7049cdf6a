# Two hops on lasting links, or direct links

A small request can go straight to its primary, or through one rank of the routing table. Direct
links save two messages a call, but a rank then talks to every other. At 16,000 ranks that is out of
the question, so the choice is only where to switch. The link budget makes it, and both sides are the
same code.

## Measured

256 ranks as 32 nodes, 4 copies, 32-byte values, on an otherwise idle 32-core VM, at 1ab68a0. A
budget of 384 gives direct links (255 a rank), and 128 gives two hops (30). Two alternating runs each.

| Load | Measure | Direct | Two hops |
|---|---|---|---|
| 47 calls/s a rank | Median, µs | **582, 606** | 745, 811 |
| | p99, µs | **1,262, 1,409** | 1,409, 1,556 |
| | CPU-µs a call | **568, 589** | 638, 680 |
| The same rate, as bursts of 12 | A burst's last answer, median, ms | 51, 54 | **23, 24** |
| | CPU-µs a call | **239, 239** | 253, 254 |
| 32 in flight | Calls/s | 333,000, 340,000 | **437,000, 404,000** |
| | p99, ms | 176, 164 | **54, 59** |
| A node killed at peak | Stall of small calls, ms | 69, 80 | **14, 17** |
| | p99 in the 3 s before it, ms | 36, 32 | **2.0, 2.2** |
| Filled | Private memory of the job, MB | 454, 458 | **391, 392** |

```sh
job="--ranks 256 --ranks-per-node 8 --keys 100000 --value-size 32 --links $LINKS"
holdfast bench $job --mode open --seconds 3 --warm-up 3
holdfast bench $job --mode burst --in-flight 12 --seconds 2
holdfast bench $job --seconds 2
holdfast chaos --nodes 32 --ranks-per-node 8 --links $LINKS --ledger 400 --seconds 5 --fault kill:random=1@3
```

## What it says

We expected two hops to cost nearly twice as much, as the price of scale. They cost 14% more CPU and
0.2 ms when the job is quiet, since a call's messages are mostly between holders either way. Under any
pressure they win. The likely reasons, which we did not isolate:

- A hop merges gets of a hot key, and one write carries many calls. With direct links the hottest
  key's primary has 255 sockets to read and write one by one, and every burst waits for it.
- Links are opened on first use. In the short fault runs, direct ranks were still opening theirs,
  which would explain the p99 before the fault, and part of the stall.

## Decision

The default budget stays at 384: direct up to about 340 ranks, and two hops up to Tidewater's size. A
budget of 128 would force four hops on 16,000 ranks. The better rule may be to prefer two hops from
some size below 256, whatever the budget. We did not adopt it on this evidence: eight ranks shared each core,
and a hop cost no network latency. On a real cluster the forwarding rank is computing, and has to be
scheduled first. A job of a few hundred ranks with hot keys or bursts should try `HOLDFAST_LINKS=128`.
