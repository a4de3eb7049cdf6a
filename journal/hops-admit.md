# Hops admit, and windows by node

Supersedes the choice at the end of [admission-rivals.md](admission-rivals.md), and open points 2 and 5 of [flow-control.md](flow-control.md).
Figures are simulated and of one seed, unless they say real. The options that lost were edits of a few minutes, and have no commits.

## A hot range

Each origin may always send one call, and 1,024 calls of 16 KB are four seconds of a primary's link. The run is
`holdfast sim overload --nodes 64 --ranks-per-node 16 --domains 8 --rate 16000 --seconds 3 --light-calls 2 --warm-up 1.5`, with 48,000 puts.
Each cell is goodput / unknown writes / healthy ranks suspended. Each row adds to the one before.

| Design | `--skew 1` | `--skew 2` |
|---|---|---|
| The origin's window alone (`627ae18`) | 5,753 / 2,136 / 6 | 1,099 / 6,752 / 3 |
| A window for each range at the hop | 7,749 / 4,197 / 0 | 2,502 / 6,176 / 0 |
| Origins that reach the primary directly use it too | 7,734 / 2,846 / 0 | 2,600 / 98 / 0 |
| A base delay no longer adds to the target, and a window at most doubles on it | 7,663 / 514 / 0 | not run |
| A hop keeps a request for 0.8 s at most | 7,532 / 253 / 0 | 2,605 / 59 / 0 |
| Windows by node, and repeats rationed (`5150a8e`) | 7,790 / 58 / 0 | 2,567 / 192 / 0 |

Credit between hop and primary (`fdcdfb4`) had given 6,883 / 0 / 0 and 2,262 / 6,509 / 0, and nobody knew why it left so many unknown.
The second and third rows suggest why: a hundred origins have a direct link, and one call from each fills the queue that the hops back off from.

- **A hop tells the origin at once that a request waits.** Otherwise the origin would take the wait for a queue on all of its paths.
  The first version built that notice anew at each hop, and it circled for ever on a route with a loop. Three seeds of 500 found that.
- **A late write goes on as its cancellation.** "Certainly not forwarded" would spare the primary, but it is not safe:
  the network may deliver a second copy of the request after the hop has said so.
- **The answer asks the origin to rest**, for up to four times the wait. Without that: 7,490 / 83 and 2,337 / 64, against the fifth row,
  and the light calls' median is 8.5 ms instead of 1.9. We kept it for the other ranges' sake.
- **Values of up to 128 KiB now go through hops too**, or nothing would admit them. What that transfer costs a calm job with hops is not measured.

In a job of 64 ranks with no hops, the second window raised the goodput at `--skew 2` from 685 to 820 a second, and 18 unknown writes became 0.

## Slow machines in a large job

A real job of 8,192 ranks with five starved machines collapsed, and sent 9.1 million calls again. Three rules here fed it.

| Was | Now |
|---|---|
| Any call that was silent for 0.8 s went again by another hop, and any unknown write was settled at once | That needs a budget of 1 in 50 answers. Other calls wait 3.2 s, and a write's own late answer settles it |
| A view that suspended a rank reset the window, and so did one prompt answer after one late one | Only 0.8 s without any answer allows a reset |
| The second windows were by range, and began again with each generation | They are by node, and outlast views |

We did not forbid repeats on open links altogether, as a repeat by another way is what serves a call across one cut link within 2 s.
The next such run (`c982c70`) did not collapse, but it also had the detector's new brake, so neither gain is known alone.
At that size an origin sends a given node one call in 30 s, so it cannot learn to avoid it. Only hops and the node's own ranks can.

## Distance

One least delay for all paths, for ever, made a longer path look like a queue. The run is 1,000 puts of 64 KiB from one rank, on 25 Gbit/s.

| Design | At a round trip of 20 ms | What it cost at 100 Mbit/s |
|---|---|---|
| A base for each domain, added to the target | not run | A base that is learnt in a flood includes the queue. Light p99 went from 53 to 174 ms |
| The base takes its part of the target, and growth on it is at most twofold | 5 of 1,000 done | 57 ms |
| The first window and the target grow with the least round trip of probes and rounds | 0.58 to 0.68 s | That too is learnt in a flood. 1 seed in 7 of `--overload-alone` failed |
| The same with the kernel's round trip of the handshakes, from start-up on | 0.58 to 0.60 s | 1 seed in 25 failed, see below |

Our wrong guess was that a base delay would be enough. On a long path the first flight on each connection takes six to ten round trips, for the dial and
TCP's slow start, and looks like a queue. So the first window must be large enough to warm all connections at once. It grows with the cube of the round trip beyond 2 ms, up to 32 MiB.
That is a forecast, and on a path that is both long and narrow it will overshoot once.

Real, `python3 bench/calm.py --callers ranks --cores idle` on 4 shared cores, one run, against `ebc0968`: 377 against 373 ms at 0.6 ms, 418 against 448 at 5 ms,
and 884 against 1,230 at 20 ms, with no refusal. One put of 64 KiB takes 11.6 ms at 5 ms, against 16.4.

## Open

- **Narrow links leave more writes unknown than before blocks were tried instead of forecast.** At `5150a8e`, 30 of 941 seeds of `--overload-alone` leave over 1%; it was 6 of 3,000.
  Most that we read have values of 100 KB or 1 MB on 20 Mbit/s. In the one that we traced, a write was cancelled with 0.3 s left, behind a port whose queue was 0.8 s.
  No constant mends it. On 700 seeds a quarter of the first pull window left 14, no base delay 14, and both with half the first window 10, against about 20.
  Next: a sender that paces its pieces, as its receivers cannot see each other; or a primary that cancels sooner by its own peak round trip.
- **A deadline loses its time in a dial's queue, at a hop and at a guest, but not in an open socket.** That needs the offset between two clocks.
  A clock that jumps would then have a calm job refuse calls, so we did not build it.
