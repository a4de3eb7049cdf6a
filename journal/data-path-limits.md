# What the data path cannot promise

The manual promises less than the brief in four places on the data path. This says which parts no design can keep, and which are only not done.

## A range on under three nodes is down until it is copied

An acknowledged write must outlive two crashes, so it must be on three nodes. Keeping 30 s for any amount of data would need one of these:

| Option | Why not |
|---|---|
| Acknowledge on the one or two that are left | It breaks the first promise |
| Acknowledge once a new holder has the write, before it has the older keys | Possible in principle. Every rule of failover and `recover` assumes that a holder has the whole range, so it is a redesign, and was not tried |
| More copies | They make it rarer. No number rules it out for every 5% |

A range of the brief's job holds about 250 MB, which 1 Gbit/s copies in 2 s. So the 30 s need about 70 Mbit/s for each range that a node must send at once.

Calls under 1 KiB do not yield to that copy. A flood of them at twice the capacity made it take 12 to 17 s for 7 (simulated, [repair-under-load.md](repair-under-load.md)). That is a factor, and no unbounded wait. It is not fixed.

## A node with a bad link

One that is cut, or loses a quarter of the packets sent to it, now goes even if a range must be copied first (bugs 110, 350 and 354). Bug 358 aside, one that stays is of two kinds:

- The job has no three nodes in two domains without it, or it has a range's last copy. Suspending it would stop those keys for good, so no fix is possible.
- It is only slow, and a range would stall without it. Its small calls work. Handing its ranges over before it goes would mend that, and was not tried. `holdfast drain` does it by hand.

## Memory beyond the budget

The last release promised about 200 MiB and a tenth of the data, for any values. That was never true. `cases.memory.memory_beyond_the_budget` overwrites and reads blocks in a full store with one slow node:

| MiB beyond the budget, the most of seven ranks, one run each | Last release | Now | The bound now |
|---|---|---|---|
| Values of 8 MiB | 62; 500 to 1,500 under the load of bug 99 | 61 | 210 |
| Values of 64 MiB | **371**, against a promised 230 | 308 | 790 |

An overwrite needs the old and the new value on every holder until it commits. A rank holds about as many ranges as there are copies, and one that made a range wait for another could deadlock ([room-for-blocks.md](room-for-blocks.md)). So the bound has one value for each copy.

The bound is the sum of limits that the code enforces. For values of up to 8 MiB and five copies those are, in MiB: 16 for own calls, 72 for others' blocks, 16 for old values, 32 for carried answers, 16 for unfinished puts, 40 kept for reuse and 2 in gaps, or 194.
Unfinished puts had 64, and were cut to 16 to restore the 200. No run has had all of them at their worst at once.

Three more things are outside the budget. Counting them against it would make a write end `Full`, or a wait fail, for another rank's doing.

| What | Its bound |
|---|---|
| Results of writes | Those that each origin has not yet released. Dropping one sooner could apply a write twice |
| Waits | 131,072 at an origin, and about a million at a range |
| Link queues | 32 MiB each, and 256 KiB once memory is short. Windows keep them far smaller |

## Simulated tests that had been eased

| Test | Was | Measured, in its three seeds | Now |
|---|---|---|---|
| Random loss is no cut | 3 seeds, while 4 of 40 failed | All 40 pass | 40 seeds |
| A silent chassis beside a weak machine | 350 ms, then 800 | 259, 306 and 450 ms | 500 ms. The manual allows watchers that have waited for a slow node as much longer. Without that, seven healthy nodes of 2,048 real ranks were suspended |
| A link that falls to 20 Mbit/s | 3 s, then 15 | 5.3 to 7.0 s | The manual's 10 s. At 3 s, full ports passed for bad ones ([bad-paths.md](bad-paths.md)) |
| Overload alone | 100 seeds of a search that fails 1 in 400 | It still does | Bug 116 and its marked case |
