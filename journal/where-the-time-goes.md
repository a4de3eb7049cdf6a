# Where the time goes

## The first question for real machines

One machine cannot say what limits the job where packets are dear and machines are unequal. So, with the whole script at 47 calls a second, 200 MB a rank and the default bursts:

1. How far is each stage from what plain TCP allows on the same machines, and do they compute, send or wait meanwhile?
2. Do uploads and lines, which ended the collapse on one machine, also shorten storing and the bursts there?

The smallest cluster on which the job has failed as it did at full size has 32 machines of 4 cores, with 1,024 ranks.

## The first table: 1,024 ranks

**This is a sixteenth of the job.** The machine time allows one run of 16,000 ranks, and that is kept until this size passes.

32 shared virtual machines of 4 cores ran 32 ranks each, in chassis of 8 nodes, with `HOLDFAST_MEMORY=679MiB` as `plan` says. Their memory was touched beforehand. A chassis was cut off by dropping its packets.
There was one run of each build, on the same machines: A is f29b9b25, and B adds the first form of [uploads](uploads.md) and [short freezes](short-freezes.md).

```sh
holdfast chaos --tidewater --nodes 128 --ranks-per-node 8 --nodes-per-domain 8 --blocks 204800MB --sample 256 \
  --outside-fault partition:domain=2@45+45 --nodes-here 4 --first-node $((4 * M)) --out records/$M
```

### The limit

`bench_mesh` had every machine send to all others with plain TCP. Packets pass through a tunnel that runs on the same cores.

| For one machine | Weakest | Median | Best |
|---|---|---|---|
| Sent in pieces of 256 KiB, while as much arrives | 156 MB/s | 441 MB/s | 564 MB/s |
| Core-seconds for a GB, both ends | 6.4 | 4.3 | 3.8 |
| Exchanges of 128 bytes a second; core-µs for one | 11,100; 159 | 25,000; 102 | 27,700; 88 |
| Round trip of a lone connection | 6.0 ms | 1.6 ms | 1.1 ms |

A put must send its fragments, 1.54 times its bytes, and a get its bytes. Keepers are spread evenly, so the weakest machine carries as much as any other.
The limit below is those bytes at the median machine's rate, and in brackets at the weakest's. It leaves out parity, checksums and the small calls beside the bursts, so nothing could reach it.

### The stages

Seconds, A / B. Shares are of all cores, until 90% of the machines had finished. No core waited for a disk.

| Stage | GB | Limit | Half | 90% | Last | User | Kernel | Stolen | Idle | Callers' time in failed tries |
|---|---|---|---|---|---|---|---|---|---|---|
| Open | | 0.1 | 1.5 / 1.2 | 1.6 / 1.2 | 1.8 / 1.5 | 10 / 13% | 13 / 20% | 6 / 5% | 71 / 62% | |
| Store | 204 | 22 (63) | 93 / 82 | 93 / 83 | 94 / 84 | 18 / 19% | 51 / 53% | 13 / 10% | 18 / 18% | 17 / 22% |
| First burst | 28 | 3.0 (8.5) | 25 / 18 | 34 / 29 | 85 / 89 | 22 / 22% | 42 / 44% | 15 / 12% | 20 / 22% | 40 / 47% |
| Burst beside repair | 27 | 2.9 (8.2) | 22 / 22 | 33 / 45 | 43 / 65 | 25 / 23% | 48 / 47% | 11 / 12% | 16 / 19% | 32 / 52% |
| Audit | 269 | 19 (54) | 83 / 85 | 86 / 87 | 95 / 96 | 20 / 21% | 45 / 47% | 10 / 10% | 25 / 22% | 2 / 3% |
| Calm load | | | | | | 18 / 19% | 36 / 36% | 10 / 10% | 36 / 36% | |

`open` needs a few dozen round trips. `close` took 1.4 / 1.8 s after the last rank's audit.

| Small calls, 50,600 a second | Limit | Median | Slowest 1% | Longest stall |
|---|---|---|---|---|
| Calm | About 10 ms: six packets in a row, at the 3 ms round trip of a lightly loaded mesh | 20 / 17 ms | 203 / 98 ms | 0.53 / 0.34 s |
| In the first burst | | 78 / 57 ms | 432 / 277 ms | 1.47 / 0.94 s |
| The chassis is silent | | 32 / 22 ms | 239 / 136 ms | 1.18 / 0.92 s |
| It returns | | 42 / 30 ms | 298 / 128 ms | 0.98 / 0.53 s |
| 5% are killed, and restart | | 50 / 52 ms | 220 / 250 ms | 1.35 / 0.94 s |

**Both runs failed promise 4,** with a call of 2.01 and of 2.06 s. Less its wait for a processor, each took 1.80 s. They met every other criterion, and suspended no healthy rank.
A block waited for up to 25 / 23 s. Learners received 124 / 105 GB for 23 GB that were lost.

### What the cores did

`perf` on one machine in run A, as shares of its four cores:

| | Ranks' own code | Ranks, in the kernel | The tunnel, and the kernel's threads | Idle |
|---|---|---|---|---|
| Calm | 22% | 16% | 23% | 41% |
| Storing | 21% | 32%, of which fresh pages 12% | 30% | 21% |
| A burst | 31% | 24% | 30% | 18% |

Parity and checksums take about 2% of the cores in a burst. No other function of ours has 1%.
Storing cost 37 core-seconds a GB, where its fragments on plain TCP cost 6.6. The audit cost 28 against 4.3, with its 5.7 million small gets.

### Why the last were last

| Stage | The last tenth of the machines |
|---|---|
| Store, audit | No tail, as ranks draw their shares. The last did 0.56 to 0.76 of the mean work |
| First burst | A fault: it had not ended when the chassis was cut off, and those ranks waited out the 45 s |
| Burst beside repair | Slower machines: hosts kept 19 / 34% of their time, and their processors had 0.9 of the mean speed. They had the same work |

### What follows

1. **The machines are busy, so each needs less to do.** Blocks take 4 to 8 times the limit, and the cost is in messages and wake-ups, not in bytes. The mean block has 1.7 MB, so its 20 fragments have about 130 KB each, and each takes several messages.
   In run B a primary coded 36% of the puts and gathered 42% of the gets, which sends the bytes once more.
2. A weak machine's own blocks are the tail. Lines made the median machine quicker, and the weakest slower.
3. Calls need more slack under their 2 s, as a host can take hundreds of ms at a time.

### Wrong guesses

- I expected uploads to shorten storing by more than a tenth. At this size nothing was collapsing: the processors were the limit before and after.
- The first try ended `Full` after 170 s, as I had left the budget at its default of a quarter of the machine.

## The second question

Since run B, calls leave more slack, a node's line stays wide under delays, and repair does less. Does the same job now keep promise 4, and do the weak machines finish their burst sooner?
One machine has no host that takes a third of its time, so this needs the same 32 machines of 4 cores.

## The second table: it passes

Run C is 40235624, once, with the same command on another 32 machines. **It met every criterion, at the full 47 calls a second a rank.** The slowest call took 1.81 s, and no healthy rank was suspended.

These machines were slower: plain TCP sent 313 MB/s from the median one and 160 from the weakest, at 6.7 core-seconds a GB. But hosts took less of their time, 6% against 10% when calm.
So the run does not show by itself that the wider slack is enough, nor can its times be set beside A and B except over their limits.

| Stage | GB | Limit | Half | 90% | Last | Half over the limit: A, B, C | User | Kernel | Stolen | Idle | Callers' time in failed tries |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Open | | 0.1 | 1.1 | 1.2 | 1.3 | | 10% | 41% | 6% | 42% | |
| Store | 204 | 31 (61) | 118 | 118 | 120 | 4.2, 3.7, 3.8 | 18% | 55% | 10% | 17% | 31% |
| First burst | 28 | 4.3 (8.3) | 25 | 29 | 42 | 8.2, 5.8, 5.9 | 23% | 49% | 10% | 18% | 46% |
| Burst beside repair | 27 | 4.1 (8.0) | 20 | 22 | 39 | 7.7, 7.4, 4.9 | 25% | 51% | 8% | 17% | 37% |
| Audit | 270 | 27 (53) | 84 | 85 | 85 | 4.3, 4.4, 3.1 | 21% | 51% | 6% | 22% | 1% |

| Small calls | Median | Slowest 1% | Longest stall |
|---|---|---|---|
| Calm | 20 ms | 96 ms | 0.29 s |
| In the first burst | 79 ms | 407 ms | 1.44 s |
| The chassis is silent; returns | 21; 26 ms | 147; 191 ms | 0.97; 0.58 s |
| 5% are killed, and restart | 34 ms | 161 ms | 0.82 s |

- In the first burst the last tenth had 27% of their time stolen, and 0.88 of the mean speed. In the second they were hardly slower (12% and 0.99) and had 1.1 times the work, so that tail of 17 s is unexplained.
- **A block still waited for 23 s** in the first burst, against an aim of 15. In the second the longest wait was 9 s.
- 481 small calls of 15 million went unserved, against 97 and 0. Ranks that are often late now end calls sooner.
- Learners received 4.2 times the lost bytes, against 5.4 and 4.6. But all copies were back only 50 s after the last fault, against 22 and 21, and there were 198 views against 142 and 146.

**What stands in the way** of twice the limit is the cost of each fragment's messages. The cores are 72 to 76% busy in these stages with 6 to 10% more stolen, and none of the changes so far has made a block cheaper.

The three runs took 74 core-hours.

## The third question

[Benches](benches.md) go round a late holder, at the price of more messages. The simulator cannot say whether that pays where the processors are the limit, packets are dear, and hosts take time at random.
So the same job runs with and without them on one set of 32 machines. The run without them also shows what [cheaper blocks](cheaper-blocks.md) gain there.

## The third table: both fail, on worse machines

One run each, E first, on the same 32 machines. D is a4cc3621. E is 32919b23, which adds benches. Both have the larger pieces that were [taken out later](cheaper-blocks.md), as they halved a flood's goodput when the host took time.
Plain TCP sent 310 MB/s from the median machine and 191 from the weakest. Hosts took 12 to 15% of the time when calm, against 6% in run C, and up to 44% from the slowest tenth.

| Stage, D / E | Limit | Half | 90% | Last | User | Kernel | Stolen | Idle | Callers' time in failed tries | Stolen from the last tenth |
|---|---|---|---|---|---|---|---|---|---|---|
| Store | 32 (52) | 129 / 135 | 130 / 136 | 132 / 137 | 16 / 16% | 40 / 41% | 12 / 13% | 32 / 30% | 50 / 47% | 19 / 27% |
| First burst | 4.3 (7.0) | 42 / 26 | 52 / 27 | 84 / 41 | 23 / 24% | 41 / 45% | 14 / 12% | 23 / 18% | 66 / 50% | 28 / 27% |
| Burst beside repair | 4.1 (6.7) | 33 / 34 | 42 / 40 | Unfinished / 47 | 24 / 24% | 43 / 44% | 13 / 12% | 20 / 20% | 60 / 55% | 44 / 25% |
| Audit | 27 (44) | 124 / 104 | 133 / 106 | 153 / 118 | 18 / 20% | 39 / 44% | 14 / 11% | 29 / 25% | 13 / 9% | 41 / 25% |

| | D, without benches | E, with them |
|---|---|---|
| Small calls before the first burst: median; slowest 1% | 30; 323 ms | 31; 157 ms |
| The slowest 1% in the first burst; while the chassis is silent | 772; 474 ms | 247; 199 ms |
| The longest stall in 1.5 s, in the median such period | 735 ms | 468 ms |
| Longest stall of a small call; of a block | **2.70 s; 32 s** | **2.61 s**; 24 s |
| Events with a small call's stall of over 2 s, of 13 | 5 | 1 |
| Slowest call | **2.14 s** | **2.10 s** |
| Healthy ranks suspended; views | **49**; 391 | **26**; 234 |
| Small calls unserved, of 15 million | 9,697 | 5,718 |
| At the end | **16 ranks had not finished the burst** | **91 ranges were short of a copy** |

No answer was wrong or lost, and every key was audited.

- **Benches were no worse in any stage but storing, and halved the slowest 1%.** Hedges, reports of stalls and benches were 630,000 events beside 15 million calls. The hosts' load differed between the runs, so one pair does not prove the gain.
- All of E's suspensions were of one machine, the weakest by plain TCP, from 6 s before the load's end. Its ranks stalled together for 1.5 to 2 s, as if it were frozen. I did not check whether it had half its peers' speed, which the verdict does not ask. The short ranges date from then.
- Storing is still 4 times the limit, and cheaper blocks show no gain. The cores are now 30% idle in it, and half of the callers' time goes to tries that fail. So on such machines the job waits, probably for the slowest machines, which keep their even share of the fragments.
- Learners received 2.4 and 2.0 times the lost bytes, against 4.2 in run C.

The two runs took 45 core-hours.

## Why D and E failed

**Both failed at the few machines whose hosts took over half of their time.** Little work is wasted: blocks queue at such a machine, as it keeps its even share of the primaries.

Nothing new was run. The figures come from each machine's own timeline, and from the histories, which have every try for one key in 256. They are measured unless marked *inferred*, which means by reading the code or by arithmetic.
A put's primary is taken to be the rank whose number its range has, as it is until a fault.

### A machine that loses 45% is overloaded

The calm load takes 2.1 to 2.2 of a machine's four cores, and storing 2.3. So a machine that loses more than about 45% cannot carry its share of either (*inferred*; busier ranks batch more).

| During the load | C | D | E |
|---|---|---|---|
| Share of the machines' periods of 5 s with over half stolen | 0.16% | 4.2% | 2.2% |
| With over 70% | 0 | 0.26% | 0.10% |
| Machines that ever lost over half | 2 | 10 | 12 |
| Of 500, so many would be losing over half at a time (*inferred*) | 1 | 21 | 11 |

Such spells lasted from 5 s to minutes, and moved from machine to machine. So choosing machines beforehand would help little.
The store does not read stolen time, and the [rule for starved machines](starved-machines.md) leaves it out on purpose.

### Where blocks wait

Sampled puts of coded blocks in D and E, from the first try to the answer. An end is weak if its machine lost over a quarter in the 4 s around the first try.

| | Storing: puts | Mean, s | Share of all waiting | Bursts: puts | Mean, s | Share |
|---|---|---|---|---|---|---|
| Neither end is weak | 611 | 0.66 | 38% | 163 | 1.3 | 58% |
| The primary is | 91 | **4.5** | **39%** | 25 | 2.0 | 14% |
| The caller is | 76 | 2.5 | 17% | 22 | 3.1 | 18% |
| Both are | 23 | 2.9 | 6% | 6 | 6.3 | 10% |

- **In storing, writers collect at the weakest primary,** as in [crowded-crews.md](crowded-crews.md), though now without a collapse. D's eight longest sampled puts took 12 to 44 s, and all had their primary on one machine.
  That was losing 53 to 63%, and was 3 to 6% idle, while the median machine's idle time rose from 27% to between 38 and 49%. The report does not show these waits, as it judges no stall in storing.
- **They are small blocks, which the primary codes.** With a sound caller and a primary that lost over half, 18 blocks of under 3.4 MB took a median of 8.7 s. The only two larger ones took 1.1 and 3.1 s.
  `Coding::suits` makes it worse: a primary that is short of processors codes *more* blocks itself.
- Benches do not help, as only the view's primary serves blocks (`Range::is_too_early`).
- **Bursts are bound by all processors,** which are as little idle as in C's storing. Storing costs 48 core-seconds a GB, so a burst needs 15 s of the 70% of the cores that can be had, even without small calls (*inferred*). The limit of 4 s is out of reach by tuning.
  The longest waits in E were those of the weakest machines' own callers: 18 and 17 s in the first burst, where 41 and 18% were stolen and most machines had 5 to 10 s, and 24 s in the second, at 38%.
- One put of a weak caller took 37 s to a sound primary, in tries of about 1.1 s. That was not traced.

**The full job is worse** (*inferred*). Here the queue ends when it holds most of the 1,024 writers. With 16,000 the others keep sending, so a primary that serves half its share adds a second of waiting in each second.
After 120 s of waiting the harness gives up storing, and the run is lost. One of D's machines lost over half for 220 of the load's 300 s.

### What the counters mean

| Counter | In E | Reading | Waste? |
|---|---|---|---|
| `upload_resumed` | 53,306 | 135,984 blocks were coded beside rewrites, for 135,730 uploads, and 435 uploads were dropped. So each block is coded once, and a failed try is only waiting | No |
| `call_not_started` | 193,920 | 90% are of the two machines that were cut off | No |
| `scatter_by_primary` | 97,052 | 22,406 are rewrites, so primaries coded 55% of the puts. Those are the small ones, with 14 to 40% of the bytes, which adds 9 to 26% to the traffic (*inferred*) | Some, but it lands on weak primaries |
| `keeper_left_out` | 133,444 | 84% of the scatters. 320,350 fragments were confirmed late, so most still arrive. A safe scatter first waits up to 0.4 s if two or more are missing, where the median put between sound machines takes 0.49 s | Time (*inferred*) |
| `block_lost` | 27,375 | About 1% of the fragments. 46% are on three machines, which lost 37 to 50% in storing | Little, but on the weakest |
| `block_offered_again`; `block_too_late` | 25,613; 12,596 | 39 and 35% are on those three. They are repeats and ends of what waits there (*inferred*) | The same |
| `pieces_pulled_again` | 135,110 | Even over the machines, and 85,489 in C. After 0.8 s a keeper probes, and the coder drops its piece from the line, so it queues again (*inferred*). A lost link counts too | Messages and places in line, hardly bytes |

### The calls over 2 s

Each machine's periods of 1.5 s in C, D and E:

| Stolen | Periods | With a call over 1.85 s | Over 2 s | Slowest, s |
|---|---|---|---|---|
| Under 25% | 16,781 | 0 | 0 | 1.82 |
| 25 to 50% | 1,966 | 3 | 0 | 1.93 |
| 50 to 70% | 429 | 5 | 0 | 1.99 |
| Over 70% | 24 | 4 | **3** | **2.14** |

The calls of 2.14 and 2.10 s each had a thread that waited at least 1.1 s for a processor. Less that wait they took at most 1.03 and 1.00 s.
I had taken E's machine for frozen. But its ranks began or ended sampled calls with no gap over 0.32 s, and D's with none over 0.09 s. So single threads starved in a queue of 32 ranks, on about one core (*inferred*).

On D's machine the [margin](slack-under-the-bound.md) worked, and was at its cap: every sampled call that failed did so within 1.21 s. On E's, which went from 54 to 76% in 5 s, some still took up to 1.86 s.
That is two spells in 96 runs of a machine. **So 500 such machines would have about ten, and break promise 4** (*inferred*).

### The ranges that stayed short

**They were watched for only 6 s.** The observer stops with the load, at 300 s. No range was short from 262 s to 294 s, when a machine was suspended that then lost 73 to 80% until 310 s.
Its ranks came back and were suspended again, and the log has the last one's return at 331 s. Whether the copies were whole after that was not recorded. So nothing shows a fault in repair.

That machine had about a quarter of its peers' time, so it was not healthy, though the verdict counts its 26 suspensions.

### Five changes, the likeliest to help first

None is built, so all gains and sizes are *inferred*. A scene needs over 192 ranks, or a low `--links`: otherwise callers always code and a range takes any number of writers. `burst-weak-node` has 48.

| | Promise | Change | Where | Lines | Risk | Scene on one machine |
|---|---|---|---|---|---|---|
| 1 | 4, 5 | Stolen time counts as taken by other programs. A machine that loses over 60% for 3 s is suspended as starved, and stays out until it loses under 40%. It then has only its own calls | `runtime/processor_gauge`, which reads seven fields and not the eighth; the rule for starved machines | 100 | High. At 50% it would take out 2 to 4% of the machines beside the script's 5%, so it needs a cap. Long spells cost repair and memory. E's spell gave hardly any warning | `sim-sixth-speed` with blocks, and a simulated gauge that reports the loss. A test of the gauge on a written `/proc/stat` |
| 2 | 5 | The end that is far less late codes the block, at any size. The offer carries the caller's lateness | `Coding::suits`, `coder_for`, `ReturnPath` | 60 | Medium. Dials cost about 12 core-ms a block, against 80 now, so equally busy ends must keep today's rule. Lateness was not recorded on real machines | `holdfast sim noise` with 400 ranks, `--slow-nodes 2 --slowdown 6` and `--burst-blocks 16`: the longest put by its primary |
| 3 | 4 | The margin may end calls at 0.5 s, not only at 1 s. A rank that returns from suspension keeps its margin, which `lateness_ = {}` now clears | `Lateness::kWidestMargin`, `Membership::Roles::adopt` | 20 | Low for small calls. A weak caller's commit must still fit into a try, or promise 5 pays. It does not cover a sudden spell | 32 ranks of `holdfast chaos` on one core at 47 calls a second, beside loops that take three quarters of it: the slowest call |
| 4 | 5 | A safe scatter does not wait for keepers that were late for the last ones. They still have their 2 s as stragglers | `Scatter::judge`, `FragmentSender::on_kept`; the primary names them in `ScatterOrder` | 50 | Medium. More rows may be lost, and cause rewrites. It frees places sooner, but no processor | That of 2, by the median put between sound nodes, and the rewrites |
| 5 | 4, 5 | Run the [profile-guided build](cold-turns.md), which takes 10 to 15% off the ranks' time. The point of overload would move from 45% to about 49% | `packaging/build-profiled` | 0 | Low, if that build passes the tests | `burst-busy`, with both builds in turns |

Even with all five, a host that suddenly takes four fifths can break promise 4.

The harness should first record what the one run will need: views until the audit ends, the machine, rank and kind of each call over 1.9 s, and each machine's stolen time beside its suspensions.
With change 1 the verdict must tell a starved machine from a healthy one. That changes a fault test, so it needs a second reader.

## The fourth question

Since run E the larger pieces are gone, a failed get no longer keeps its block hot, nobody is gone round in a deep overload, and copies after a return are paced. Does the job pass with those, on 32 such machines?

## The fourth table: it fails again

Run F is 5723b075, once, on another 32 machines. Plain TCP sent 292 MB/s from the median one and 161 from the weakest. Hosts took 10% of the median machine's time, and 36, 40 and 44% of three machines' throughout, with spells of 63 to 74%.
By my mistake the chassis was cut off 4 s early. That explains 64 of the 80 suspensions, and probably the stall of 4.3 s. It explains nothing else.

| Stage | Limit | Half | 90% | Last | User | Kernel | Stolen | Idle | Callers' time in failed tries | Stolen from the last tenth |
|---|---|---|---|---|---|---|---|---|---|---|
| Store | 34 (61) | 171 | 173 | 176 | 15% | 36% | 13% | 36% | 58% | 6% |
| First burst | 4.6 (8.3) | 54 | 76 | 103 | 23% | 40% | 14% | 23% | 68% | 34% |
| Burst beside repair | 4.4 (8.0) | 41 | 62 | Unfinished | 24% | 43% | 14% | 20% | 64% | 43% |
| Audit | 29 (52) | 142 | 145 | 178 | 19% | 40% | 13% | 28% | 21% | 37% |

Before the first burst, small calls had a median of 33 ms and a slowest 1% of 226 ms. No answer was wrong or lost, and every key was audited.
**Promises 4 and 5 broke:** one call took 2.14 s, and a block waited 54 s. A small call stalled for 2.5 s when two holders were killed, and 0.13% went unserved.

**Every stage is slower than in E, and I cannot say how much of that is the code.** Three machines were overloaded throughout, against one for a spell in E. Benches also [slow a burst on busy processors](benches.md), but E had them too.
The job passed once, with 6% stolen, and has failed three times, with 12 to 15%. So a larger run should wait for the changes above. This run took 28 core-hours.

## The fifth question

The [profile-guided build](cold-turns.md) takes 10 to 15% off the ranks' time on one machine, and the harness now [records who was slow](weak-machines.md). Does the job pass with that build on 32 such machines, and if not, were only weak machines' ranks late?
The run also rehearses the cut of the chassis for the whole job: its own machines now drop the packets, as a command can take half a minute to reach 500 machines.

## The fifth table

**Both runs failed,** on the worst machines so far. Plain TCP sent 287 MB/s from the median one and 87 from the weakest. Hosts took 17 to 18% of the time when calm.
G is the profile-guided build of 1909273c. K is an ordinary build with [two changes for stolen time](stolen-time.md), of which one was kept. Three shorter runs between them are on that page.

| Stage, G / K | Limit | Half | 90% | Last | User | Kernel | Stolen | Idle | Callers' time in failed tries | Stolen from the last tenth |
|---|---|---|---|---|---|---|---|---|---|---|
| Store | 34 (113) | 172 / 134 | 179 / 137 | 185 / 157 | 13 / 18% | 37 / 42% | 18 / 17% | 32 / 23% | 58 / 39% | 25 / 36% |
| First burst | 4.6 (15) | 47 / 40 | 57 / 59 | 117 / 91 | 21 / 24% | 41 / 41% | 16 / 16% | 22 / 19% | 66 / 64% | 39 / 31% |
| Burst beside repair | 4.4 (15) | 42 / 36 | 60 / 45 | Unfinished | 22 / 25% | 42 / 43% | 16 / 14% | 20 / 17% | 67 / 62% | 49 / 27% |
| Audit | 29 (96) | 160 / 165 | 164 / 179 | 202 / 195 | 17 / 20% | 39 / 39% | 15 / 18% | 30 / 23% | 16 / 9% | 41 / 29% |

| | G | K |
|---|---|---|
| Small calls when calm: median; slowest 1% | 36; 277 ms | 63; 336 ms |
| Longest stall of a small call; of a block | **5.8 s; 42 s** | **5.6 s; 35 s** |
| Slowest call | **2.13 s** | **3.62 s** |
| Ranks suspended that no fault struck | **24** | **392** |
| Small calls unserved, of 15 million | **26,113** | **23,279** |

No answer was wrong or lost, and every key was audited. The five latest calls of each run were all made on one machine, which was losing 50 to 58% of its time.
I first checked G before three machines' records had come, and the checker reported thousands of wrong answers, with its warning that files were missing. With all of them it reports none.

The five runs took 74 core-hours.

## The question for the whole job

1,024 ranks have now failed five times of six, each time at the machines that lose half of their time. More runs of that size would say the same, and the plan was to stop here.
But nobody has seen this round's code at full size, and speed work is to be chosen from a table of the whole job. Three things show only there:

1. Do uploads and lines end the collapse in storing 3.2 TB, where thousands of writers can wait for one crew?
2. Does the job hold and audit 4 TB, and serve 750,000 calls a second, with no wrong answer?
3. Where does the time go with two hops, 25 fragments and 500 unequal machines?

Nothing under 2,000 cores has the memory. I expect promises 4 and 5 to break. The load is not lowered.

## The table of the whole job

**It held 4 TB and served 764,000 calls a second, and it failed.** No answer was wrong. But promises 4 and 5 broke by far, and **six blocks were lost** when 5% of the nodes were killed; [the cause](thin-stripes.md) has been fixed in part since.

500 machines of 4 cores ran 16,000 ranks, once, with the profile-guided build of b912e435 less two small changes (1d3f0227 and f4a178b0). Benches were on, and `HOLDFAST_MEMORY` was 716 MiB. The 16 machines of one chassis dropped their own packets, within 0.9 s of the plan.

```sh
holdfast chaos --tidewater --nodes 2000 --ranks-per-node 8 --nodes-per-domain 64 --blocks 3200GB --fill-to 4010GB \
  --outside-fault partition:domain=2@45+45 --nodes-here 4 --first-node $((4 * M)) --out records/$M
```

With plain TCP to 30 others, the median machine sent 430 MB/s, the tenth percentile 254 and the weakest 75. The limit is a stage's bytes, times 25/16 for puts, at the median rate, and in brackets at the weakest.
Shares are of all cores until 90% of the machines had finished. No core waited for a disk.

| Stage | GB | Limit, s | Half | 90% | Last | Half over the limit | User | Kernel | Stolen | Idle | Callers' time in failed tries | Stolen from the last tenth |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Open | | 0.1 | 29 | 30 | 33 | | 8% | 7% | 2% | 84% | | 3% |
| Store | 3,204 | 23 (133) | 190 | 227 | 250 | 8 | 16% | 40% | 8% | 36% | 53% | 8% |
| First burst | 439 | 3.2 (18) | 53 | 66 | 149 | 17 | 25% | 47% | 9% | 19% | 73% | 18% |
| Burst beside repair | 415 | 3.0 (17) | 55 | 64 | Unfinished | 18 | 26% | 47% | 10% | 16% | 75% | 21% |
| Fill | 810 | 5.9 (34) | 49 | 59 | 94 | 8 | 22% | 49% | 10% | 19% | 45% | 21% |
| Audit | 5,004 | 23 (133) | 182 | 195 | 260 | 8 | 21% | 46% | 9% | 24% | 12% | 22% |

`open` waited for the machines' commands, which began up to half a minute apart. `close` took 6.9 s after the last audit.
Small calls had a median of 33 ms when calm, against a limit of about 10, and a slowest 1% of 390 ms. Over the whole load that was 889 ms.

| | The last run of this size | This run | Aim |
|---|---|---|---|
| Data audited; calls a second | 0.8 TB; 498,000 | 4.006 TB; 764,000 | 4 TB; 750,000 |
| Keys audited | All | **42,350,953 of 42,355,932** | All |
| Promises kept | 3 | **2**, as the checker counts any loss against promise 1 | 5 |
| Longest stall: small call; block | 6.7 s; 33 s | **28 s; 91 s**, and one put waited 222 s in storing | 1 s; 15 s |
| Slowest call | 2.96 s | **8.9 s**, or 5.7 s less its wait for a processor | 2 s |
| Small calls unserved | 0.05% | **0.84%** | 0.1% |
| Ranks suspended that no fault struck | 451 | **758** | 0 |
| Bytes that learners received, over those lost | 6.6 | 1.0 by the end of the load, with 2,182 ranges still short | |

The loads differ: this one had four times the data, half as many calls again, and bursts eight times as large. Repair's bytes on the network were not measured.
Twelve machines kept no findings beyond their first 20, [mostly losses](bugs/4801-late-calls-hide-a-loss-in-the-verdict.md), so a wrong answer late in their audits could be missing.
Eleven ranks ended with an error, as their `close` gave up after waiting 120 s for the others' audits.

| Event | Longest stall of a small call, s | Of a block |
|---|---|---|
| Before any fault | 2.7 | 3.2 |
| First burst | 19 | 31 |
| The chassis is silent; returns | 14; 4.8 | 63; 62 |
| A pause; a slow node | 10; 9.5 | 85; 91 |
| Two holders are killed; restart | 4.5; 16 | 4.5; 16 |
| 5% are killed; a burst; they restart | 5.2; 7.3; 28 | 5.2; 11; 64 |

### Why the last were last

- **Storing: waiting for one slow machine.** 19 of the 20 longest puts had their primary on it. It lost 55 to 62% of its time, and was the one that sent 75 MB/s. After 180 s nearly all blocks were stored, and machine 0 was three quarters idle. Leaving the coding to callers did not end that queue.
- **First burst: a fault.** It had not ended when the chassis was cut off. Blocks then waited through the pause and the slow node, which are probably not the cause.
- **The other stages: slower machines,** which lost twice the median's time and did 0.8 to 0.9 of the work.
- **Late calls** belong to a few machines. The 1,000 latest, all over 3.4 s, were made on 14 machines, and 864 of them while over half of the time was stolen. Of 738 ranks that were suspended away from the script's faults, 518 were on machines that were losing over 45%.

### What stands in the way

1. **The machines are busy.** In the bursts 72% of the cores work, two thirds of that in the kernel and the tunnel, and 10% is stolen. The calm load alone takes 61%. So a burst has about a core a machine left, and takes 17 times its limit. Twice the limit needs far fewer packets for each block and each call, not tuning.
2. **A weak machine keeps its share of the primaries.** [Suspending it](stolen-time.md) did harm. There is no way yet to move only its primaries, or to let a deputy serve blocks. That is the change to try next.
3. A host that takes 70% of a machine breaks promise 4 there, whatever the store does with its deadlines.

So uploads and lines did end the collapse: 3.2 TB were stored unpaced. The run took 728 core-hours, of which 176 went to starting the machines.

## The question after the whole job

The whole job [lost six blocks](thin-stripes.md), and a put now waits for more of its slow keepers. What does that cost where machines are weak at random, and do the blocks then have their fragments?
The simulator has misjudged such machines twice. So both builds store 204 GB on one set of 32 machines, and the new one goes on through the script.

That run failed too, on machines that were not much worse than those on which 40235624 passed. So: is it the code or the machines? That build runs next, on the same ones.

## The last table

**Mostly the machines: that build failed too.** M has the first form of the fix, and N is 40235624. They ran once each, one after the other.

| Stage, M / N | Half | 90% | Last | User | Kernel | Stolen | Idle | Callers' time in failed tries | Stolen from the last tenth |
|---|---|---|---|---|---|---|---|---|---|
| Store | 94 / 117 | 96 / 121 | 97 / 137 | 20 / 17% | 49 / 44% | 9 / 11% | 22 / 28% | 24 / 35% | 15 / 18% |
| First burst | 25 / 31 | 28 / 48 | 108 / 95 | 25 / 23% | 46 / 41% | 12 / 15% | 17 / 22% | 50 / 59% | 35 / 38% |
| Burst beside repair | 28 / 22 | 36 / 30 | 55 / Unfinished | 25 / 26% | 45 / 46% | 13 / 11% | 17 / 17% | 52 / 47% | 29 / 26% |
| Audit | 116 / 101 | 132 / 107 | 144 / 131 | 19 / 21% | 41 / 45% | 13 / 9% | 28 / 25% | 6 / 6% | 35 / 26% |

| | M | N |
|---|---|---|
| Longest stall of a small call; of a block | **4.4 s; 45 s** | **9.1 s**; 27 s |
| Slowest call | **2.04 s** | **2.12 s** |
| Ranks suspended that no fault struck | **32** | **41** |
| Small calls unserved, of 15 million | 4,803 | 4,143 |
| Promises broken | **4, 5** | **4** |

No answer was wrong or lost. So the one pass was owed to its machines. But the old build has never let a block wait for 30 s, and the new ones have in five runs of six. That may be the code, and the wait for slow keepers can only add to it.
These runs took 48 core-hours.
