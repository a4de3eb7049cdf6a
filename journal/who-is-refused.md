# Who is refused, and calls that wait

Supersedes "Oldest first" in [flow-control.md](flow-control.md), and the margins in [callers-under-load.md](callers-under-load.md).
Figures are simulated and of one seed, unless they say real. The options that lost have no commits.

## `retry_for` is only a later deadline

A loop around the endpoint would have served ranks and guests with one piece of code. But each try would have 1.6 s, so a block that needs longer could never arrive,
and the simulator would not run it. So the origin does it. A write that is sent again keeps its number, and the range's record settles it for nothing.
Only a cancelled write needs a new number. A guest adds one step: after losing its gateway it settles through the next.

The gate had ordered calls by deadline, which would put these last for ever. It now orders by age.

`holdfast_options` is returned by value, so it could not grow. A float fitted its padding, but an old program's padding may hold anything.
The header now passes the struct's size. That also tells which programs predate `HOLDFAST_LOST`; they hear `UNAVAILABLE`, as before.
A write that was sent before its range was lost ends `Unknown`, as somebody may have read it.

## When to turn a call away

| Rule | Result |
|---|---|
| A write needs 0.3 s and two mean delays, and a read less (`b7aa303`) | Reads outlive writes in the queue, and being older, take the room |
| Two mean delays, until the rank's window has been full for 1.3 s | 282 unknown writes instead of 18 at `--skew 2`, as calls that wait for their range did not count |
| Eight mean delays; half of the time once any call has been turned away | None unknown there. Real: a calm burst at 20 ms lost its last 12 puts, at 1 s |
| **The same, but never more than the queue needs to drain** | Real: none lost |

Refusing at the door would be cheaper still, but a program that repeats at once would spin. We did not build it.

## Even refusals

The shares of puts and gets that are served, at seven times the capacity (`Admission.RefusalsAreSpreadEvenly…`):

| Rule | Puts | Gets |
|---|---|---|
| Oldest first, with one rule for time | 5.5% | 27.5% |
| A kind that found no room keeps the turn, even if that call is turned away | 10% | 21% |
| A run to one range has as many calls for either kind | within 10 points | |

On 2,048 ranks, with 11,000 packets a second for 64 of them, about 38,500 calls a second are served. At 80,000 offered, 53% of puts and 59% of gets are; at 190,000, 22% and 26%.
With 44,000 packets the simulated job serves 290,000, twice what real machines did, which is why we narrowed the ports.

A probe that shares its queue with the flood can only be told by being repeated. So the origin remembers the keys of its last failures, and such a call goes ahead.
Of 10,127 probes none took over 1.91 s at either load. The first version knew only calls that the gate had turned away, and a real probe still starved for 18 s.
The second has not been run on real machines at that load.

A get is now charged the last answer for a like key, in place of two means for the rank. Beside a flood of gets of 16 KB, light calls went from 342 errors and a p99 of 1.5 s to none and 50 ms.

## A collapse of our own

With windows by range, calls mostly waited for their range, and those did not count as a queue that stands. So callers were never made to wait, and the rank spent its processor on refusals.
Real, 4 ranks on loopback at ten times the capacity: 380 puts a second, and 166,000 once they counted. The simulator has no callers that wait, so only the benchmark showed it.

## One margin

An outcome needs three times the worst lateness of timers, and 12 µs for each call that may end with it. What of that exceeds the usual 0.4 s comes off the deadline.
This replaces the crowd's timer, the margin for lateness and the loop's measure of its own effort. Real, on 2 cores beside 4 busy processes, one run each: the longest call took 1.65, 1.91 and 1.63 s.

## Estimators

The goal was half. With those of [moving blocks](moving-blocks.md#estimators), 18 became 12.

| Before: 9 | After: 8 |
|---|---|
| The rank's window | The same, and the same class for each node |
| Its least delay | Base delays; the round trip at start-up |
| Two means of answers' sizes | `AnswerSizes`, which guests already had |
| Whether calls have waited long | How long the queue has stood; when a call was last turned away |
| The crowd's timer, the margin for lateness, the loop's effort | One margin |
| Whether a large call of a submit was late | |
| | The budget for repeats |
