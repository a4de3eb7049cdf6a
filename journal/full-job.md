# Running the whole job

## Questions for real machines

**First, 128 cores, before coding and the cheaper get.** Serving before copying and the new handling of bursts were built on one
machine, with shaped links. Three failures of the last release showed only on separate machines:

1. Are 60 GiB in blocks of up to 8 MiB now stored, where they never were?
2. Is the stall after two holders die under a second with 250 MB a rank, where it was 33 s?
3. Do 1,024 ranks go through the whole script with no healthy rank suspended, and how much memory does a rank need beyond its data?

The smallest cluster that answers them is the one on which they failed: 64 machines of 2 cores.

## One command for the job

`holdfast chaos --tidewater` is a set of defaults for `chaos`, not a second harness. It needed four additions: bursts, guests, a slow node and a verdict.

- **Guests** are handles, not processes: one rank of each node attaches and makes all its calls through that handle. A fault on the node then
  strikes the guest too, and the history needs no second kind of client. Separate processes would add nothing that the gateway can see.
- **The slow node** is stopped for 45 ms in every 50, as a site's batch job may neither shape links nor make cgroups.
- **The probes had two errors.** A get of a block that timed out returned no bytes, so it counted as a *small* call's stall of 1.8 s. And a rank that was over
  a second behind dropped its calls without a trace. Calls are now classed by what they ask for, and dropped ones count as unserved.

## 128 cores, with whole copies (7114d554)

One run each, on 64 shared virtual machines of 2 cores. The chassis was cut off by dropping its packets. No answer was wrong or lost.

| | 192 ranks, 3 a machine | 1,024 ranks, 16 a machine |
|---|---|---|
| Data, in 4 copies; stored in | 47.7 GB, 250 MB a rank; 52 s | 30.5 GB; 37 s |
| Calls a second; processors busy when calm | 10,190; 27% | 50,716; 85% |
| Small calls' stall: chassis silent; back | 0.35; 0.30 s | 1.33; 1.13 s |
| Pause; slow node | 0.28; 0.18 s | 0.54; 0.51 s |
| Two holders killed; 5% killed | **0.41** (was 33); 0.29 s | 1.03; 1.33 s |
| In a burst | 0.26 s | 1.65 s |
| A calm burst; one beside the 5% repair | 5.3 GB in 6.9 s; 4.8 GB in 10 s | 6.9 GB in 23 s; 6.6 GB in **50 s** |
| Longest wait of a block | 5.5 s | **42 s, which breaks P5** |
| Healthy ranks suspended | **9** | **1** |
| Slowest call; less its wait for a processor | 1.80 s | **2.35**; 1.69 s |

- The first two questions are answered with yes, though with 48 GB: a fourth rank on each machine would have left no room for a chassis's repair.
- The nine suspensions were one machine, three times, as slow. It lost 26% of its processor time to its host, against a median of 3%.
- With 1,024 ranks the processors are the limit. A message waits 10 to 15 ms for one, the detector's waits grow with that, and the chassis was
  found node by node, in nine views over 1.2 s. Blocks moved at 19 MB/s into a machine beside the small calls, and at about 75 without them.
  So cheaper small calls are what the full run needs most.
- About ten puts starved behind the repair while the rest of the job was quiet.
- A rank needs under 10 MB beyond its copies: 16 ranks with 1,815 MiB of data took about 1,900 MiB of their machine.

## 128 cores, with coding and the walking get

The questions, before 4,096 ranks are tried: does coding hold 125 MB a rank through the script where the processors are the limit, and in how much memory?
What does the walk gain in capacity where packets are dear? Do puts still starve behind a repair? The same 64 machines answer them.

One run each, with 1,024 ranks on another 64 machines. Both also have slow start, and the new sharing of links with repair. No answer was wrong or lost.

| | Whole copies, 30.5 GB | Coded, 128 GB |
|---|---|---|
| Stored in; memory of a machine for its data | 31 s | 108 s; about 1.6 times |
| Processors busy when calm; median call | | 82%; 42 ms (were 85%; 63 ms) |
| A calm burst; one beside the 5% repair | 14 s; 23 s | 16 s; 36 s |
| Longest wait of a block | 19 s | 29 s |
| Small calls' stall: chassis silent; back | 1.0; **2.2 s** | 1.9; **7.0 s** |
| Two holders killed; 5% killed; in a burst | 0.84; 1.7; **3.1 s** | 1.1; 1.9; **3.5 s** |
| Small calls unserved, of 15 million | 4,291 (was 329) | **178,656** |
| Healthy ranks suspended under the load | **3** | **2**, and 19 while storing and 5 in the audit |
| Slowest call | **2.3 s** | **2.9 s**; 1.78 s less its wait for a processor |
| At the end | **15 ranges short of a copy** | **One rank's share of the audit was not read** |

- Offered 307,000 small calls a second, the job served 177,000 with no suspension, where the last release served 134,000 of 205,000. A repeated call waited up to 8 s.
- I had expected the walk to free the processors at the ordinary rate. It shortened the calls, but the machines are nearly as busy as before.
- Puts no longer starve for 30 s. Blocks now take more of the processors, though, and small calls stall for longer beside them.
- Coding's harm to small calls came in the bursts and while blocks were rewritten. Its pacing watches links, and here the processors are the limit.
  The coded job also held four times the data, so the two columns do not separate the causes fully.
- Single ranks fell silent for long enough to be suspended. The first touch of a machine's memory may explain those while storing; I did not touch it beforehand.

Neither run passes, so 4,096 ranks must wait.

## 128 cores, to choose the pacing

The question: which way of pacing blocks spares small calls where the processors are the limit? On one machine, with 32 ranks a core, the options
rank differently than with 8, and packets are cheap. So five settings and the old code each get one short burst on the same 64 machines.
The figures are in [busy-processors.md](busy-processors.md). I lost the records of the last three, and ran those again on other machines.

## 128 cores, with that pacing

The question: does the whole script now pass, and if not at 47 calls a second a rank, then at what rate? The answer decides the run of 4,096 ranks.

There was time for one run, so I took 30 calls a second, with 128 GB and bursts of four blocks a rank (c018b9d5). **It failed P5, and nothing else.**

| | 47 a second, before | 30 a second, paced |
|---|---|---|
| Processors busy when calm | 82% | 68% |
| Small calls' stall: chassis silent; back | 1.9; 7.0 s | 1.06; 1.76 s |
| Two holders killed; 5% killed; in a burst | 1.1; 1.9; 3.5 s | 0.84; 1.60; 1.30 s |
| Small calls unserved | 178,656 | 369 of 9.8 million |
| Healthy ranks suspended; slowest call | 26; 2.9 s | 0; 1.93 s |
| A calm burst; one beside the 5% repair | 16 s; 36 s | 25 s; 43 s |
| Longest wait of a block | 29 s | **35.6 s** |

The rate and the pacing both changed, so the table does not separate them. Every key was audited.
The second burst kept the median machine 88% busy and the busiest 99%, so I take the block's wait for a queue at the processors; I did not trace that put.
In one reading of one machine, the tunnels that carry its packets took about half of all the processor time in use.

## 128 cores, at what they carry; then 4,096 ranks

The questions: does the script pass with bursts of two blocks, and with one machine starved of processor time as well? If it does,
do 4,096 ranks hold and audit about 1 TB through it? Nothing smaller than 256 such machines has the memory.

With bursts of two blocks, at 30 calls a second (a140a450), **it failed P4 by 40 ms, and nothing else.** Five `settle` calls of one rank, in the chassis
that is cut off, took 2.01 s; the slowest call took 2.04 s. I have not traced them. This load is lighter than the last, so it shows what these machines carry, and is no fix of that run's 35.6 s.

| Measure | Result |
|---|---|
| Small calls' stall: chassis silent; back | 1.14; 1.63 s |
| Two holders killed; 5% killed; in a burst | 1.05; 0.92; 1.34 s |
| While 40 busy loops starve one machine for 20 s | 0.63 s; it was not suspended |
| Small calls unserved; healthy ranks suspended | 47 of 9.8 million; 0 |
| A calm burst of 3.4 GB; one beside the 5% repair | 8.5 s; 19.8 s |
| Longest wait of a block | 14.3 s |

So 4,096 ranks have not run.

All five calls were a guest's, made 1.3 s after the chassis returned, while its machine was being refilled. They ended in the same microsecond.
A rank gives up sooner when its timers run late. A guest always gave up at 1.9 s, and never measured its lateness. It now uses the rank's rule, for up to 0.2 s.

Storing took 136 s, of which the last 45 waited for a few machines. At full size that wait would cost a twentieth of all the machine time there is,
so ranks now draw most blocks from counters, as in the audit.

## 128 cores again, then 4,000 ranks

The questions are those of the last section, and one more: do machines of 4 cores carry as much for each core as those of 2? Those of 8 did not.
But 1,000 machines take 11 minutes to start, which is over a third of all the machine time there is, and 500 take 6. So the first run has 32 machines of 4 cores.

**All five promises were kept, but a small call stalled for 2.15 s,** when the chassis returned, and one for 2.13 s beside the starved machine.
These machines carried more for each core, not less: 128 GB were stored in 73 s, and the bursts took 4.2 and 6.8 s. Their processors may also have been faster.

The next question is where a call waits when a chassis returns. A run of one minute on the same shape prints the state of each slow call.
Of 729 such calls, 723 were at twelve ranks, each of which had taken in a guest of the chassis with its backlog: [bug 1951](bugs/1951-visitors-backlog-stalls-its-gateway.md).

With that and the starved machine mended, the same script runs again on the same shape, to see whether it now passes.
**It passed.** The longest stall of a small call was 1.29 s, and none of 9.8 million went unserved.

## 4,096 ranks

The question: do they hold and audit 1 TB, and pass the script at the full 47 calls a second? It takes 128 machines of 4 cores to have the memory.

**That failed,** with no wrong or lost answer. When the chassis returned, its machines were short of packets, and resent 32,000.
The audit, at full speed, [starved the weakest machine](bugs/1953-weakest-machine-starves.md), and 14 ranks then timed out in `close`.

The next question was whether such machines pass at 30 calls a second, with the audit paced. **They did** (6ea51082). Both runs went through the faults with 803 GB, and were then filled.

| | 47 a second | 30 a second |
|---|---|---|
| Calls served a second; processors busy when calm | 198,000; 69% | 129,000; 52% |
| p99 when calm | 69 ms | 44 ms |
| Longest stall of a small call, at the chassis's return | **2.18 s** | 1.57 s; 0.83 s in all other faults |
| Slowest call | **2.18 s** | 1.92 s |
| Small calls unserved | 3,005 of 59 million | 74 of 39 million |
| Healthy ranks suspended | 0 | 0 |
| The two bursts; longest wait of a block | 11 and 38 s; 28 s | 7.5 and 14 s; 13 s |
| Audited | **99.8% of the keys** | All, with 1,012 GB |

Storing idled for 80 s of its 204, as each drawn share was spread over the whole schedule. Shares are now runs of blocks.

## 16,000 ranks

The question: does the whole job hold and audit 4 TB, and keep its promises through the script? Nothing under 2,000 cores has the memory.
By `plan`, 4 TB take 11.9 GiB of each machine's 15.4. So I planned the faults with 3.2 TB and 30 calls a second, and then a fill.
There was machine time for 21 minutes, of which 500 machines took six to start. Three runs fitted into the rest. **None passed.**

**The first** (9f98a96f) never began its load. After a minute of storing at 22 GB/s, [the slowest crews collapsed](crowded-crews.md).

**The second** had the same code, and stored 803 GB at 8 GB/s, so that the script could run at all. No answer was wrong or lost.

| Measure | Release 0.4.0 | This run | Aim |
|---|---|---|---|
| Data audited | 17 GB | **799 GB**, in all 40 million keys | 4 TB |
| Calls served a second | 360,000 of 750,000 | **498,000**; 0.05% went unserved | 750,000 |
| Promises kept | 3 | **3**: a call took 2.96 s, and a block waited for 33 s | 5 |
| Longest stall of a small call | 42 s | **6.7 s** | 1 s |
| Healthy ranks suspended | 3,162 | **451** | 0 |

| Event | Small calls' stall, s | Healthy ranks suspended |
|---|---|---|
| The load starts | 2.95 | 16 |
| A burst of 55 GB, stored in 21 s | 2.28 | 0 |
| The chassis is silent; returns | 4.77; 6.69 | 90; 231 |
| A pause; a slow node | 1.42; 1.33 | 16; 8 |
| Two holders are killed; restart | 3.15; 4.73 | 32; 24 |
| 5% are killed, with a burst that took 39 s; they restart | 3.84; 3.63 | 0; 34 |

- The limit was the weakest machines' processors. The median machine was 56% busy when calm, and the busiest about 90%. Hosts took a quarter to two fifths of the time of 15 machines, and at times over half.
  Calls stalled for 3 s before any fault. See [bug 1956](bugs/1956-full-job-stalls-for-seconds.md).
- The block that waited for 33 s was in the second burst. The collapse of the first run may explain it; I could not trace it.
- One restarted rank exited, as its [`attach` gave up](bugs/1955-attach-gives-up-early.md).
- Repair moved 435 GB for 66 GB lost, as a block is rewritten whole.

**The third** tried the fix of the collapse, which I had reproduced in the simulator meanwhile. It stored 2.4 TB at the first run's rate, with no faults. The machine time ended before its audit.

I was wrong to take a pass at 4,096 ranks as a rehearsal of the full size. The load on each machine was the same, but the number of writers that can wait for one crew grows with the job, and so does the weakness of its weakest machine.
The whole script has not run at this size on the final code, nor with 4 TB, nor at 47 calls a second.
