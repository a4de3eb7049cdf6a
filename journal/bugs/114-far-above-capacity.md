# Far above a job's capacity, calls take 3 to 8 s and keys stall for over 40 s

Rank: 3. Status: open. Tests: `cases.stress.overload_delays_calls`, `cases.stress.overload_stalls_keys`.

The runs of 16,000 ranks found it (F11 in [promises.md](../promises.md)), and a model testing stress reproduced it on one machine: 256 ranks on two cores, each offered 800 calls a second.

One run of that load read the kernel's `schedstat` of every thread, each 3 s. These are medians over the ranks while the load lasted.

| A rank's share of a core | Its most delayed thread waited for a processor | Mean length of one such wait |
|---|---|---|
| 0.76% | 92 to 97% of the time | 69 to 541 ms |

The slowest call took 8.7 s, and 1,848 calls a second succeeded. So a rank gets about 15 ms of processor time within a call's 2 s, for 1,600 new calls and all its work for others.
Nearly all of a late call's time is spent waiting for a processor, and a call needs a dozen or more such turns across its holders.

That shows that the 2 s cannot be kept here, but not that the stall is beyond a fix: a rank that spent less on the calls that it turns away would serve more. That was not tried.
The runs of 16,000 ranks were also short of network, and suspended 3,162 healthy ranks. This load suspends none, so that part has not been reproduced.
