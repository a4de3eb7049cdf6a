# Callers under load

What happens to calls before the origin sees them. Figures are single runs on a shared 32-core machine under a load of 25 to 40,
unless they say otherwise. "Before" is commit 247acff.

## The problem

- Four places decided whether a call still had time to start: the blocking batch, the queue, the loop and Python. They had eleven
  constants between them.
- A submit copied all its values first, up to 1 GiB whatever the budget, and a queue could be given any number of submits.
- A guest sent every call at once. Under overload its calls expired in the network, so its writes ended `Unknown`.
- Nothing ended a wait whose caller had gone. Fourteen freed queues of 10,000 waits disabled a rank.

## One place starts calls

`Loop::submit` is given a source of calls, and copies one only when its account has room. Room is a third of the budget's last
fifth for each of small calls, large calls and guests' large values. All of the free budget was the first idea, but stored data can grow into it while
the calls are under way. An account that is not full takes one more call of any size. That lets 64 MiB through a budget of 1 MiB, and no flood
of smaller values can starve it. Callers get room in turn.

Ending calls costs about what starting them did, at any speed of the processor. So the time spent on the way in is taken off the deadline
once more. That replaces the guesses at microseconds a call, and Python's measure of its own stalls.

Python could have been called back for each turn's calls. That was dropped on paper: it would take the interpreter's lock 256 times a batch,
at up to 5 ms each, and a wrong argument would be found after other calls had started. It converts first and says how long that took.

Three ranks and 16 busy processes on one core, batches of 131,072 from Python, with and without the other ranks stopped: the longest took
1.89 s before and 1.56 s after.

What went wrong on the way:

| First try | Seen | Now |
|---|---|---|
| A submit waits for room until its own calls' time is up | A caller that also collects saw earlier calls take 2.4 s | It waits only until the queue's oldest call is due |
| A blocking batch also counts its turns twice | A calm batch left 521 of 131,072 calls unstarted | It has only 4,096 to end, so it does not |
| Python converts for up to 0.4 s | Repeated huge batches on starved cores took 1.44 times as long as well-sized ones | 0.3 s: 0.97 and 1.34. Before: 1.18, with 2.6% `Unknown` |
| The loop asks its machine how long a value takes | Only the guest could answer | Copying stops once one large call of the submit has ended `Unavailable` |
| Up to 1 MiB is copied under the rank's lock | 2 to 13% fewer calls of 64 KiB | Large values are always copied outside it |

### Errors that wait to be collected

Only calls under way bounded that wait. A cut-off rank ends hundreds of calls at once, and C++'s `collect` takes 128, so a caller that submits between
its collects saw the rest after two, three or four deadlines. Now a call that ended `Unavailable` or `Unknown` counts until it is collected.
With one of 12 nodes cut off for 7 s at `--rate 400`, the slowest result took 3.40 s before and 1.80 s after, in one run each.

Successes do not count. If they did, a program that submits for more than 1.6 s before it collects would have calls refused in a calm job.
So a success can still wait behind a submit that waits for room: one 8 MiB put took 2.5 s in 11 runs of `streaming_queues`.

## Guests

One rule sizes three windows: as much may be under way as was finished in the last so many milliseconds, and 32 KiB more. The queue then
holds that long at any rate, and for any number of guests.

| Window | Confirmed by | Horizon |
|---|---|---|
| Small calls and their expected answers | An echo after each 16 KiB, so calls to a dead range do not close it | 20 ms |
| Pieces of large values, pulled by their receiver | The pieces | 20 ms |
| Large calls at the gateway | Their outcomes | 400 ms |

The horizon was first the least round trip plus 20 ms. In a simulated link each latecomer took the others' queue for the round trip and
added its own: 87 ms with three senders at 100 Mbit/s. With the greater of the two it is 49 ms there, and 54 ms if the round trip is 50 ms.

The size of a get's answer is not known beforehand. Guessing from the last answer would put small gets behind blocks, so the guess is kept for
each kind of key. If it is too low and the gateway has no room, the gateway drops the value and tells its size, and the guest asks again.

Two guests behind one shaped link with a queue of 500 ms (one guest from 8 MB), four ranks on fast links, offered three times what the link
carries, for 4 s. One of the guests also makes 8-byte puts, one at a time. Shares are of the link's payload rate, over three whole seconds, so they are coarse
for the largest values.

| Link, size | Puts before | Puts after | Gets before | Gets after | Slowest small put after |
|---|---|---|---|---|---|
| 100 Mbit/s, 100 B | 106% | 100% | 102% | 101% | 1.4 s |
| 100 Mbit/s, 16 KB | 62% | 100% | 51% | 100% | 1.5 s |
| 100 Mbit/s, 1 MB | 59% | 100% | 53% | 100% | 66 ms |
| 100 Mbit/s, 8 MB | 45% | 89% | 45% | 89% | 38 ms |
| 1 Gbit/s, 16 KB | 68% | 101% | 61% | 100% | 1.4 s |
| 1 Gbit/s, 1 MB | 63% | 97% | 61% | 100% | 30 ms |
| 1 Gbit/s, 8 MB | 60% | 98% | 65% | 100% | 23 ms |
| 1 Gbit/s, 64 MiB | 56% | 75% | 56% | 94% | 32 ms |

Before, from 16 KB on, 37 to 50% of the puts ended `Unknown`, and the slowest small put took 1.9 s. After, none ended `Unknown`.

With the job's own links as the limit (`bench/overload open callers=guests link=1g size=1MB times=10`), goodput was 0 before, and at first
only 43% of capacity. The guest sent its oldest call, which had barely enough time, and the rank turned it away after the value had crossed the link:
1.95 times the bytes were sent. Sending the newest first, once the oldest has waited 400 ms, made that 90% and 1.15.

## Still weak

- A guest's single calls of 64 KiB are 20 to 35% slower on loopback (medians of three), for the round trip of the pull.
- A small call shares its lane with the same guest's flood of small calls, and may wait out its time there.
- A large call to a dead range can hold up the same guest's other large calls until it expires.
- Guests do not know of each other. Several that start values which each need most of the 1.6 s on one link will all be late.
- A gateway cannot cancel a get, so after a wrong guess it fetches answers that it then drops.
- Waits are counted, but not charged to the budget.
