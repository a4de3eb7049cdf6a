# A failure makes the store send less

This supersedes "Patience" in [detector.md](detector.md), and the mean round trip of [congestion.md](congestion.md).
[slow-or-silent.md](slow-or-silent.md) has the detector's half of the same work.

## The problem

On 2,048 ranks and 32 machines, a chassis that came back after a cut of 45 s stalled keys for 10 to 21 s and got hundreds of healthy
ranks suspended. The start of the load did so too. Eight ranks show neither.

The loop: a rank that is cut off suspects its neighbours, and asks two random witnesses twice a second. Each needs a dial, which waits
in the dial budget for ever. On its return it makes them all, about a thousand. At the same instant every other rank takes it
as a hop again, and dials it. The handshakes fill its machine's queue; probes need new links too and take three round trips; healthy
ranks are suspended; their links are renewed when they return.

## Reproducing it

A machine levels off at so many packets a second, for all eight of its nodes together. `sim overload` got a report for each second, links that nodes
share, and links that are slow on only some machines. All simulated figures here are single runs of 1,024 ranks with routes of two hops,
whose calm load is 80% of the packets that the links carry:

```sh
holdfast sim overload --nodes 128 --ranks-per-node 8 --domains 8 --gigabits 25 --packet-bytes 60000 --value-bytes 16 \
  --burst 1 --senders 1 --light-calls 38 --nodes-per-link 8 --packets 32000 --queue-ms 200 --fault partition:domain=1@3+14
```

With a link for each node (`--packets 4000 --queue-ms 1000`, a cut of 7 s and a pause of 3 s):

| Simulated | Return: stall, healthy suspended, views | Pause: stall | Return at 2.5 times the load: healthy suspended |
|---|---|---|---|
| Before | 1.73 s, 33, 60 | 1.10 s | 25 |
| Expiry, quiet, lasting links, open links first (8af2084) | 0.81 s, 0, 12 | 0.37 s | 0 |

## What each rule gains by itself

Each was switched off in a throwaway build of 8dafb9c, which has all the day's other work too: one proposer, return on proof, and
learners that do not hold up calls. So even its first row is far better than "before".

| Simulated, the command above | Return: stall | Dials in its first 3 s | Views | Cut: stall |
|---|---|---|---|---|
| None of these rules | 888 ms | 31,300 | 24 | 397 ms |
| Only expiry | 184 ms | 12,500 | 10 | 397 ms |
| Only going quiet | 361 ms | 10,000 | 13 | 397 ms |
| Both | 386 ms | 9,100 | 14 | 397 ms |
| All | 73 ms | 10,400 | 11 | 387 ms |
| All but expiry | 73 ms | 11,000 | 12 | 387 ms |
| All but going quiet | 80 ms | 13,200 | 10 | 387 ms |
| All but reopening before the return | 109 ms | 11,100 | 16 | 387 ms |
| All but the detour after a failure | 66 ms | 10,600 | 11 | 406 ms |
| All but any preference for open links | 62 ms | 10,600 | 12 | 409 ms |

Expiry and going quiet each remove the burst, so either hides the other. Both stay: expiry bounds any queue, whatever filled it, and a quiet rank also accuses nobody.
That quiet ranks stall *more* than noisy ones in rows 2 and 4 is probably because they come back sooner, in the midst of their dials.

**Reopening.** At first we thought that routes which prefer open links would do, and dropped the idea of a rank warming its links before it returns. The
return still stalled for 761 ms: the preference ends as soon as one link opens, while its machine has 4,000 to go. Trying every link first made it
83 ms (39f0868 against 2d7d01a). Return on proof landed minutes later, delays a return much the same, and left this rule the smaller gain in the table.
It needed one more change: the link policy renewed every link that had been silent for a second when a rank returned, which would have closed
the new ones.

**The detour** saves 5% here, and 678 against 641 ms with two slow machines. We kept it because 2,048 ranks lose twice as many contacts each, and because the
simulator does not count the acknowledgements of a handshake. It lasts only 3 s, as a link that the budget had closed would otherwise never be dialed again.

**Lasting links have a cost.** If the load starts in the very instant of the launch, the 43,000 early dials compete with it, where it needed only 29,000.

| Simulated first stall | |
|---|---|
| Dials on demand | 232 ms |
| Two early dials at a time | 567 ms |
| And a rest of four times any delay above 30 ms (chosen) | 338 ms |

Making `open` wait for its links would hide that. It was not tried, since one late rank would then delay all.

**Slow hops.** On real machines one that lost a third of its processor time carried 60,000 packets a second of the 77,000 wanted, and any extra work
tipped it over. A fifth of its packets were other ranks' calls on their way through. An origin cannot tell a slow hop from a slow primary, and calls each
contact only every two seconds, so it would learn too slowly. The slow rank knows at once: even the first answer of each round is late. It tells its contacts.

| Simulated, with `--packets 36000 --slow-links 2 --link-slowdown 2.2 --slow-from 1` and a cut of 5 s | Stall while calm | At the return | p99 |
|---|---|---|---|
| Hops stay | 293 ms | 1,060 ms, for 4 s | 466 ms |
| Routed round | 225 ms | 597 ms | 327 ms |

With everything, at 362f7ab, the simulated job stalls 338 ms at the start, 363 ms at the cut, 100 ms at the return, 227 ms at a pause, 163 ms when 5% are killed and 44 ms when they restart,
in 37 views, with no error and no healthy rank suspended. At 2.5 times the load it suspends none either.

## On real machines

2,048 ranks on 32 machines, one run each, with other work landing between them. [docs/scale.md](scale-0.4.0.md) has the current figures.

| Build | Start: errors, healthy suspended | Cut: stall | Return: stall, errors | Healthy suspended, views |
|---|---|---|---|---|
| b7aa303's protocol | 3,221, 38 | 2.6 s | 16 s and more, 269,630 | 392, 612 |
| bcc2c35: expiry, quiet, lasting links | 2, 0 | 4.5 s | 10 s, 20,063 | 445, 225 |
| 5a12a18: the peak, and the node as evidence | 3, 0 | 1.0 s | 11 s, 26,694 | 1, 71 |

In the second run all healthy suspensions were on three machines that lost 15 to 36% of their processor time to their host, and in the third the return's stall was one such machine.

## Details that mattered

- A seat never goes quiet. It is the one that logs a council without a majority.
- A rank counts as cut off only after a probe to another domain has gone unanswered too. An idle rank hears only one other, and where most ranks are in one domain that is often a neighbour.
- A deaf rank used to say so to its witnesses. Once quiet it asks none, so its heartbeats say it.
- One return in four still stalled one call for 816 ms. A returning rank's read had a millisecond left, the primary dropped it in silence, and a hop held
  the next read of that key behind it until the backstop. A hop now moves on when the read that it sent expires.
- The last message in a queue never expires, or nothing would get through where a connection takes a second to open.
