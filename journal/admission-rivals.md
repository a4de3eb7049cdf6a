# Admission: the rivals of the origin's window

## The problem

Commit `1cfbcb4` admits calls by one delay-based window at each origin ("window" below). It was the
first design that worked, which does not make it the best. We built two rivals and tried to beat it:

| Rival | Commit | Removed by |
|---|---|---|
| Credits, granted hop by hop | `e8e9cf2` | `e9f9e77` |
| A lane for membership messages | `fd03964` | `8162919` |

Simulated figures come from `holdfast sim overload`, with puts of 16 KB and queues of 40 ms unless a
row says otherwise. "64 x 16" is `--nodes 64 --ranks-per-node 16 --domains 8`, where most calls take
two hops, and "20 kpps" is `--gigabits 10 --packets 20000`. Open loops last 3 to 5 s, at a `--rate`
of about 2 or 10 times what the window carries. A figure is the median of 3 seeds, or of 2 at
64 x 16. "p99" and "stall" are those of the light calls beside the flood, in ms. The window's figures
are those of `1cfbcb4`.

Real figures come from `bench/overload`, in three alternating runs of each build. The machine's 32
cores had a load of 32 to 73 from other work, so we only used runs that the links limit.

## Credits

Each rank has one allowance for the calls that it serves and one for those that it forwards. Both
follow the time from a request's arrival to its reply, by the window's own rule. Every reply tells
the sender its equal share. An origin has no window, only 128 KiB a node that it may send unasked.
A hop keeps a request until the next rank has credit for it.

Shares in replies cannot be all. At 8 x 8 on 100 Mbit/s, a pair of ranks completes one call in 3 s,
so a share would be both stale and smaller than a call. So a sender also reports how many calls
wait, and the receiver grants them by number as its allowance has room.

### Simulated

Each cell is window / credits.

| Job | Link | Load | Calls a second | p99 | Unknown |
|---|---|---|---|---|---|
| 8 x 1 | 100 Mbit/s | Burst of 2,000 | 861 / 905 | 52 / 115 | 0 / 0 |
| | | 2 times | 883 / 851 | 59 / 138 | 0 / 0 |
| | | 10 times | 889 / 842 | 59 / 174 | 0 / 0 |
| | | `--skew 2` | 555 / 665 | 82 / 88 | 0 / 0 |
| | | A node silent | 915 / 910 | 180 / 245 | 4 / 2 |
| | | A node killed | 440 / 446 | 64 / 260 | 0 / 27 |
| | 1 Gbit/s | Burst | 10,721 / 8,597 | 22 / 33 | 0 / 0 |
| | | 10 times | 10,794 / 8,416 | 28 / 39 | 0 / 0 |
| | 20 kpps | Burst | 2,180 / 1,990 | 35 / 57 | 0 / 0 |
| 8 x 8 | 100 Mbit/s | Burst | 1,122 / 1,131 | 89 / 310 | 0 / 0 |
| | | 2 times | 1,182 / 1,046 | 98 / 224 | 0 / 0 |
| | | 10 times | 1,178 / 1,088 | 99 / 212 | 0 / 1 |
| | | `--skew 2` | 699 / 791 | 277 / 59 | 28 / 0 |
| | | `--senders 1` | 564 / 656 | 39 / 386 | 0 / 10 |
| | | A node silent | 1,232 / 1,138 | 258 / 277 | 12 / 39 |
| | | A node killed | 641 / 615 | 130 / 528 | 0 / 76 |
| | 1 Gbit/s | 2 times | 14,195 / 13,558 | 38 / 41 | 0 / 0 |
| | | `--skew 2` | 7,137 / 8,503 | 73 / 30 | 0 / 0 |
| | | A node silent | 14,280 / 13,919 | 218 / 182 | 0 / 12 |
| | 20 kpps | 10 times | 2,606 / 2,380 | 72 / 112 | 0 / 0 |
| | | Burst of 8-byte puts | 88,684 / 214,666 | 1,023 / 474 | 0 / 0 |

The window suspended no healthy rank in these rows. With one flooding rank, credits suspended 5,
and 19 in the worst seed: 64 primaries each grant what their own port can take, and nobody guards the
origin's. After a kill they suspended one, in the worst seed.

At 64 x 16 we added a third design, "both": the origin keeps its window, and a hop forwards only what
the primary has granted. Each cell is window / credits / both.

| Link | Load | Calls a second | Stall | Unknown | Healthy ranks suspended |
|---|---|---|---|---|---|
| 100 Mbit/s | Burst of 20 | 7,041 / 7,219 / 6,937 | 260 / 224 / 193 | 0 / 0 / 0 | None |
| | 2 times | 7,816 / 7,708 / 7,729 | 293 / 227 / 216 | 0 / 0 / 0 | None |
| | 10 times | 7,841 / 8,706 / 7,674 | 284 / 236 / 225 | 0 / 0 / 0 | None |
| | A node silent | 7,721 / 7,804 / 7,651 | 1,222 / 575 / 597 | 26 / 51 / 0 | None |
| | A node killed | 7,499 / 7,674 / 7,404 | 1,271 / 457 / 320 | 38 / 34 / 1 | None |
| | `--skew 1` | 5,735 / 7,271 / 6,883 | 6,016 / 235 / 199 | 2,848 / 0 / 0 | 9 / 0 / 0 |
| | `--skew 2` | 1,229 / 2,351 / 2,262 | 7,930 / 113 / 1,854 | 11,192 / 0 / 6,509 | 14 / 0 / 0 |
| 1 Gbit/s | `--skew 2 --rate 40000` | 6,156 / 12,904 / 13,299 | 3,636 / 54 / 60 | 26,655 / 0 / 0 | 3 / 0 / 0 |
| 20 kpps | 2 times | 14,370 / 13,715 / 13,852 | 177 / 168 / 141 | 0 / 0 / 0 | None |
| | Burst of 8-byte puts | 216,061 / 147,357 / 187,355 | 937 / 901 / 1,080 | 0 / 0 / 0 | None |

**The window alone has an outage here.** Each of 1,024 origins may always send one call to a hot range,
and one call from each is 16 MB. With `--skew 2` on 100 Mbit/s, calm came 12 s after the flood's end (seed 1).

### Real processes

On 100 Mbit/s, in calls a second. This was the rival before its last two fixes below.

| Scenario | Window | Credits |
|---|---|---|
| `burst` | 1,183 to 1,195 | 811 to 945 |
| `open times=10` | 1,203 to 1,205 | 938 to 970 |
| `skew times=2` | 277 to 282 | 266 to 289 |
| `failure fault=silent times=2` | 1,134 to 1,159 | 1,063 to 1,128 |
| `burst ranks=8 count=500` | 1,266 to 1,395 | 1,230 to 1,292 |
| `open ranks=8 times=2` | 1,415 to 1,432 | 1,337 to 1,389 |

Neither suspended a rank. We ran no real job with two hops.

### What we tried for credits

- **Granting in the order of arrival** made a burst at 8 x 8 an outage: 735 unknown writes and 6
  suspensions. Every primary grants to the same origin first. A random order, and no grants while a quarter of the
  allowance is overdue, brought both to 0.
- **Twice the target delay** raised the goodput at 8 x 8 from 1,049 to 1,168, level with the window, and the suspensions under one flooding rank from 1 to 8.
- An eighth of the unasked bytes, grants of half the allowance, or no standing shares changed little. Grants of an eighth were worse.
- **Writes that expired at a hop** ended unknown: 14,012 with `--skew 2`. A hop now passes such a write on as its own cancellation, and none does.
- **Requests that get no answer**, such as stale writes, stayed in the allowance and stopped its grants. Three seeds of 20,000 found that.

### The choice

Not credits alone: they cost up to a quarter of the goodput in small jobs, usually double the light calls'
p99, and leave the origin's port unguarded. But two parts of them beat the window:

1. **Credit between hop and primary** ends the outage under skew, and halves the stall after a failure. It costs 1 to 4% of the goodput
   of even loads, and 13% for small puts on links that count packets. It does nothing for a job without hops.
   With `--skew 2` on 100 Mbit/s it still leaves thousands of writes unknown, and we have not found why.
   It is commit `fdcdfb4`, and was removed in the next, untested on real processes.
2. **Calls to one primary leave together**, as they do since `bd1f4c0`. A grant releases a run of them, which share packets. We had expected the extra messages to make credits lose where
   packets are the limit. The window can do the same: the oldest call goes, and the others for its range follow, up to a quarter of the window. The burst of
   8-byte puts at 8 x 8 on 20 kpps then rose from 88,684 to 358,140 a second in the simulator, and from 66,000 to 283,000 or more on real processes. At 64 x 16 it gained 2%.

## A lane for membership

Membership messages share a connection with small calls, so a lost packet of a call delays the heartbeat behind it.
We built three versions of a third connection: for all membership messages; for heartbeats only; and for all, with a copy on
the small lane while their own is being dialed. The last is `fd03964`. Simulated on 100 Mbit/s, with 5 seeds at 8 x 8; each cell is the stall, and then the
healthy ranks suspended.

| Job | Load | Queue, ms | No lane | All | Heartbeats | All, with the copy |
|---|---|---|---|---|---|---|
| 8 x 8 | 10 times | 5 | 593, 0 | 620, 0 | 578, 0 | 620, 0 |
| | | 500 | 168, 0 | 161, 0 | 184, 0 | 161, 0 |
| | A node silent | 5 | 830, 0 | 934, 0 | 883, 0 | 913, 0 |
| | | 500 | 552, 0 | 554, 0 | 508, 0 | 557, 0 |
| | `--rate 1000`, links 10 times slower for 3 s | 20 | 1,948, 2 | 2,651, 30 | 2,072, 4 | 1,930, 3 |
| | | 500 | 1,901, 4 | 2,243, 29 | 1,811, 3 | 1,906, 6 |
| 64 x 16 | 2 times | 40 | 293, 0 | 277, 0 | 317, 0 | 277, 0 |
| | A node silent | 40 | 1,222, 0 | 1,283, 0 | 1,168, 0 | 1,137, 0 |
| | `--skew 1` | 40 | 6,016, 9 | 5,278, 0 | | 5,248, 0 |
| | `--skew 2` | 40 | 7,930, 14 | 10,058, 0 | 9,390, 16 | 9,830, 0 |

The queue of 5 ms is the case with loss: about 45,000 packets are dropped in a run. The lane costs 3% more dials at 8 x 8 under
plain overload, 8% with a silent node, and 46 to 58% when the links slow down.

On real processes (the first version; `failure ranks=8 fault=silent` with queues of 5 and 500 ms, and `open ranks=8 times=10 queue=5`), neither build suspended a healthy rank in
9 runs. After the failure both stalled for 0.1 to 0.3 s. With the short queue the longest small call took 0.75 to 1.21 s without the lane, and 0.63 to 1.02 s with it.

### The choice

No lane. Where admission keeps the queues short, there are no false suspensions to prevent. Where a port is full, the lane waits in the same
queue, and a probe that must first dial is so late that it causes suspensions. The lane did prevent those in the outage under skew, but not the outage, and credit at the hops prevents both.
We did not try opening a lane to every possible witness in advance, which would about double a rank's connections.
