# Rules for a light load that slowed a busy one

## The problem

Beside release b9d89b05 on 32 quiet cores, gets of 64 KiB had fallen from 329,000 to 230,000 a second, and small calls by 11 to 18%. The p99 of a get had doubled.
Four crowded cores had shown none of it. No byte was copied more often. A profile of the gets showed that all of the new time was spent waiting:

| CPU-µs a get | Release | Then |
|---|---|---|
| Copying out of the socket | 8.4 | 7.6 |
| Lending pages to it | 2.6 | 2.0 |
| `__schedule`, `finish_task_switch` and `do_sched_yield` | 7.2 | 15.4 |
| All; the p99 in ms | 129; 12 | 169; 20 |

The load is closed, so one rank that gets too little of its core collects the calls of all the others, which then poll in vain.

## Finding the causes

One build had a switch for each suspect (branch `calls-switches`). Each series alternated with the release, on a machine of its own. Rates are thousands a second, on 64 nodes of one rank.

| Turned off | Gets of 64 KiB | Small, 32 in flight | One at a time | A get's p99, µs |
|---|---|---|---|---|
| (The release) | 293, 292, 293 | 729, 654, 706 | 201, 195, 177 | 606, 549, 504 |
| Nothing | 250, 218, 203 | 687, 627, 601 | 186, 173, 180 | 1,081, 983, 1,098 |
| Surveys of slow and lossy nodes | 287, 251, 220 | 717, 733, 637 | 197, 182, 175 | 967, 1,040, 958 |
| The order of crews | 232, 226, 203 | 669, 670, 596 | 194, 174, 161 | |
| The loop's rules of [wake-ups.md](wake-ups.md#what-changed) | 289, 290, 261 | 759, 737, 603 | 188, 200, 179 | |
| Of those, the 16 visits before polling and the stay's linger | | | | 680, 655, 557 |
| All these, slow start, and the limit on unsent bytes | 306, 318, 283 | 733, 776, 655 | 212, 205, 197 | 557, 520, 549 |

**The p99** was the first 16 calls of a burst, which slept instead of polling and took about 1 ms each. The benchmark's burst has some 600 calls. A program's is often shorter, and lost more.

**The gets** lost to the stay's linger, which keeps the background thread asleep after a long visit. With it, 13% of all turns did not poll because `YieldJudge` took the core's other rank for a computation. Without it, 6% did.
A rank that rests from polling no longer yields, and so starves the next. The wake-up after a long visit probably lets the scheduler part such pairs. I did not trace that last step.

## The options

Gets of 64 KiB: the median and range of nine runs, and of six on a slower machine.

| Design | First series | Second |
|---|---|---|
| (The release) | 310 (285 to 340) | 266 (210 to 287) |
| Quick visits earn credit for polling. It mends the p99 | 228 (209 to 248) | |
| Poll whatever the credit | 224 (209 to 242) | |
| Move alarms as seldom as the release did | 238 (215 to 244) | |
| One long visit ends no burst | 235 (219 to 253) | |
| And a visit polls for 20 ms, not 5 | 248 (223 to 263) | |
| A yield is slow from 2 ms, not 1 | 242 (223 to 265) | |
| Never rest. It is [ruinous beside a computation](io-loop.md) | 293 (277 to 319) | |
| No stay's linger, and never cancel the watchdog. A light load then wakes 3 to 7% more often | 292 (273 to 312) | 256 (237 to 280) |
| The mean visit decides polling alone | | 198 (183 to 214) |
| And the watchdog is never cancelled | | 203 (176 to 216) |
| Or there is no stay's linger | | 259 (241 to 274) |
| **The mean visit decides all three** | | 258 (207 to 290) |

I first blamed the 16 visits for the gets too, and built the credit. It did nothing for them.

The last design has one test where there were three. A stay is slow if its last 32 visits or so took over 2 ms on average. Only then does the caller linger, cancel the watchdog and refrain from polling.
A rank with 47 calls a second keeps its savings. On 5 nodes of 8 it switched context 9.44 and 9.47 times a call, against 9.46 and 9.44. It yields 0.1 times a call, against never.
The price is that a burst which directly follows many long waits, with no computation between, sleeps for up to 73 calls.

## Tried, and left out

| Idea | With it | Without | Why not |
|---|---|---|---|
| Walks where each rank is a node: one at a time | 193, 214, 214 | 176, 164, 180 | Promising, but other switches gave up to 219 by chance, and such jobs' faults are not tested with walks |
| The same, 32 in flight | 657, 703, 793 | 673, 653, 852 | No gain |
| Slices of 500 µs for the background thread: the MPI step | +16, 17, 17% | +18, 23, 19% | Far from the goal of 8%, and not tried on crowded cores |
| Slices of 100 µs | +16, 18, 16% | | |
| No surveys | +19, 16, 17% | | Slow nodes would stay in. The release had +18, 15, 15% |
