# Why a repeated call starved

Continues [many-machines.md](many-machines.md) and [hops-admit.md](hops-admit.md). Figures are simulated and of one seed, unless they say real.

At 8,192 real ranks, a job with room left a repeated probe unanswered for 54 s. At 2,048 ranks and 2.5 times the load it was 45 s. Both break P5.

## Finding it

**The wrong guess** was the write that a primary dropped in silence, which we had just fixed. With that fix a real probe still starved for 27 s.
The first simulations, of 1,024 ranks with one slow port, took three minutes and showed nothing, as that port still had room.

What worked was a throwaway line in the origin, which printed the state of all its windows whenever a probe failed for the third time in a row.
One minute on 32 machines then showed three causes.

| The line said | Cause |
|---|---|
| Never sent; the node's window has room in 0.5 s, each time | A node's window is shared by the origin's queue and a hop's queue for each range. Its room went to whichever was looked at first: the next merged read of a hot key, then the lowest range, and the rank's own calls last |
| Sent at once, and cancelled after 0.8 s, twenty times | The same, at the hop. A repeated call went ahead only within its range's queue, and only if its origin had a queue too |
| Never sent; the origin's window is 120 bytes, at a delay of 300 ms | The origin was on a starved machine. No window aimed for more than 200 ms, so one whose every call crosses a longer queue closed, though others had filled that queue |

## What each rule gains

- **Slow node:** 512 ranks with hops on 32 nodes of 8,000 packets a second, one of them at a quarter of that; 15,000 small calls a second, for 12 s. The job has room.
- **Overload:** 128 ranks on 16 nodes of 1,000 packets a second, at 2.4 times what they serve, with skewed keys.

Both are tests in `tests/sim/admission_test.cpp`. Cells are the longest wait of a repeated call, and for the slow node the calls that failed.

| Design | Slow node | Overload | Kept |
|---|---|---|---|
| Before (`b5b4b07`) | 8.3 s; 587 | 18.0 s | |
| A node's room goes to the oldest asker, and a repeated call keeps its age. It may also skip the pause of a closed window | 4.2 s; 596 | 4.9 to 8.0 s, three seeds | The first two |
| That, with no node window for light calls | 0.74 s; 0 | | No: a hot range with values of 3 KB left 8,229 writes unknown, not 148 |
| That, with no pause in a node's window | 2.0 s; 256 | | No |
| That, and four calls of under a packet always fit a node's window | 0.74 s; 0 | 9.0 to 12.2 s | No |
| **A tiny window aims for up to 400 ms, not 200**, with neither exception | 0.74 s; 0 | 3.0 s, with the four calls still in | Yes |
| The same for 300 ms, with both exceptions | | 5.6 and 6.3 s | No |

The window already had the right rule, that a smaller one aims for a longer delay, so that ranks behind one queue get like shares. Its ceiling was the fault: all
small windows aimed for the same 200 ms, and the ranks that saw the most delay got nothing. We built two exceptions before we saw that, and both went.
At first it held for calls of any size, and two older tests objected: 256 senders of 16 KB kept a queue of 333 ms, and a cut was noticed late. So it is only for
calls of under a packet, and does not change when a flight is overdue.
The price is a longer queue where every window is under 5 KB. In 300 seeds of `--overload-alone` no rank was suspended for it, and 6 left writes unknown against 7.

**Age is time waited, not time since the first try.** The library cannot tell a repeat from a later call on the same key. With the time since the first try, a key that had been
refused 20 s before outranked a caller that had been repeating for 19, and a real probe still starved for 20 s.

Real, 8,192 ranks, with the first rule and the two exceptions, and a quarter of the data: the longest stall was 3.9 s, with 18,000 errors. It had been 54 s and 559,000,
but those machines were also more starved (49% of the worst one's processor time, against 28%).

## A node that cannot carry its load

At a fifth of its packets the slow node's queue passes 0.8 s, origins begin to repeat, and requests to it rise from 470 to 800 a second. Probes then wait 11 s.
We tried a hop that tells the origin not to repeat a call to a node that is slow but answers. That gave 6.4 s at a fifth, and nothing at a sixth, for one more estimate, so it went.
Such a node has to leave the job, which is the detector's work.
