# Erasure-coded blocks: heads, scatters and gathers

[codec.md](codec.md) has the arithmetic, and [crews.md](crews.md) says where fragments live and how a code is chosen. This entry has the protocol.

## The problem

The brief's 4 TB took 20 TB of memory, and each block crossed the network five times. On real processes, 16 nodes in four domains grew by 4.07 times their blocks.

## The options

| Design | Crossings: put, get | Verdict |
|---|---|---|
| Whole copies | 4 or 5, 1 | Stays for small values, for shapes with no code, and as the last fallback |
| A: the primary codes and gathers | 2.5, 1.9 | Needs no new link. Built |
| B: the caller codes and gathers | 1.5, 1 | Needs up to 25 links for a block. Built, as the same code run at the caller |
| A wider list of holders, each with a fragment in its log | As A | Every small call would wait for 25 ranks, each failure would stall five times the ranges, and a new primary would lack its tail's values |
| Store whole copies, and code them later | 6.5, 1.9 | A checkpoint's burst would still need five copies |

A skeleton with no pulls, windows or dials decided that both A and B were needed. Its cells are whole copies / A / B on 25 nodes, for 5 copies against 16+9, and are medians of three.

| Call | Loopback, GB/s | Its processor time, s/GB | 400 Mbit/s, GB/s |
|---|---|---|---|
| Put 64 KiB | 0.65 / 0.41 / 0.38 | 5.6 / 10.0 / 10.2 | 0.23 / 0.24 / 0.28 |
| Put 1 MiB | 0.93 / 1.23 / 1.40 | 4.2 / 3.2 / 2.9 | 0.24 / 0.42 / 0.55 |
| Put 8 MiB | 0.91 / 1.31 / 1.40 | 4.6 / 3.0 / 2.7 | 0.21 / 0.39 / 0.66 |
| Get 64 KiB | 2.44 / 0.74 / 0.63 | 1.6 / 5.0 / 6.4 | 0.66 / 0.34 / 0.38 |
| Get 1 MiB | 4.48 / 2.05 / 2.78 | 0.9 / 1.9 / 1.4 | 1.03 / 0.52 / 0.99 |
| Get 8 MiB | 4.12 / 2.44 / 4.13 | 0.9 / 1.6 / 0.9 | 0.90 / 0.44 / 1.03 |

So only values above 128 KiB are coded, which were blocks already.

## How it works

A block is a **stripe** of fragments on **keepers**. The range's log and table hold only its **head**: the stripe's name, the code, and each row's keeper and checksum.
A head is a `Value` with a mark, so entries, copies and cuts carry it with no change. `src/coding` moves and holds bytes, and `src/replication` decides.

| Step | The primary | The coder: the caller, or else the primary |
|---|---|---|
| Put | Names a stripe and chooses its keepers (`coded_writes`) | Codes the block, and collects the keepers' answers (`scatter`) |
| | Orders the head if it is safe in its own view | |
| Get | Finds the head after the usual round (`coded_reads`) | Pulls the data rows, or others in place of late ones (`gather`) |
| Rebuild | Gathers, scatters, and orders the new head if the version is unchanged (`rewrites`) | |
| Free | Drops the names that nothing needs (`stripes`) | |

A head is **safe** if enough confirmed keepers that are up and staying would remain after the loss of any two nodes or one domain.
A caller that cannot reach enough keepers leaves the work to the primary. A primary that cannot stores whole copies, and codes them later.

## Why nothing is lost

A model of one key, three holders and four keepers explored stale primaries and late, doubled and lost messages. Eight searches, of 104 million states in all, found no fault.
Removing any of its 20 rules gave a counterexample of 4 to 16 steps. No rule rests on a timer. Those for leaving are not listed here.

| Rule | Where |
|---|---|
| Every stripe has a new name. Fragments never change, and are read by name | `StripeName`, `Coding::answer` |
| A head is ordered only if it is safe, and leavers do not count | `Primary::cancel_if_unsafe` |
| A write is acknowledged only while its head is safe, or once that is replaced | `HeldAnswers` |
| A keeper frees only on a `Drop`, and only once it has the sender's view | `Keeper`, `Peer` |
| A name is dropped only if no table, write under way, cut or gather has it | `Stripes::drop_unneeded` |
| A name that the primary never knew is dropped only by a holder, after a round and its inherited tail | `Stripes::on` |
| A keeper lists no name to a primary older than its maker | `Keeper::list` |
| A rewrite applies only if the version is still the newest | It is a `put_if` |
| A learner's manifest names the stripe, as the version does not change | `ManifestRow` |
| A running keeper's row is lost only once it has renounced it, and after a later round | `Stripes::is_lost`, `Keeper::list_or_renounce` |

## Where it differs from the first design

| First design | Built | Why |
|---|---|---|
| Keepers answer the primary | They answer the coder, which reports once | The scatter is then the same at both places. A write cannot be ordered without that report, so a caller that never sent it can still say `Unavailable` by itself |
| Every try has a new name | A repeated put goes on with the stripe of its failed try, which was never ordered | Otherwise a late burst sends its fragments again |
| Fragments are offered as blocks are | A fragment's `BlockId` follows from its name | A read is one pull and one piece, keepers hold no state for readers, and kept pieces are found again |
| Fragments under 32 KiB ride in the message | Up to 128 KiB, but only to a keeper that has just been prompt | It saves two messages on a fast network, and cannot flood a slow keeper |
| A late row is joined by a parity row | It is replaced by one | Its pulls may be what fills the reader's window |
| The last keeper is always left out | It gets 5 ms more. The coder goes on serving it, and its inventory confirms the row | Otherwise every head starts one keeper short, and one real failure would have all blocks rewritten |
| A reset frees a range's fragments | The sweep does | A reset may keep the keys that a filler has |
| A second get makes a block hot | A third does | Two gathers by callers cross the network twice, and with one at the primary three times |
| Rebuilds make calls rest | Their pulls take turns with those of calls, and keep to the repair rate unless a block has no spare fragment | No call is to wait for a rebuild |

## Measured

Real processes on four cores of a very crowded machine, by `bench/coding.py`: 16 nodes in four domains, so 10+6 against four copies. Each cell has three runs, made in turn, in GB/s.
They were made before the changes of the next two sections.

| 200 Mbit/s | Whole copies | By the caller | Ratio of medians | By the primary |
|---|---|---|---|---|
| Put 1 MiB, 64 ranks | 0.070, 0.072, 0.072 | 0.143, 0.178, 0.173 | 2.4 | 0.091, 0.092, 0.096 |
| First get | 0.236, 0.235, 0.250 | 0.287, 0.312, 0.307 | 1.3 | 0.134, 0.131, 0.135 |
| Put 8 MiB, 32 ranks | 0.065, 0.067, 0.064 | 0.150, 0.153, 0.145 | 2.3 | |
| First get | 0.179, 0.187, 0.183 | 0.221, 0.280, 0.239 | 1.3 | |

| Loopback, 16 ranks | Whole copies | By the caller | Ratio of medians | The same by processor time |
|---|---|---|---|---|
| Put 1 MiB, new keys | 0.55, 0.40, 0.58 | 0.66, 0.63, 0.75 | 1.2 | 1.4 |
| Overwrite | 1.02, 0.76, 1.16 | 0.84, 1.01, 1.02 | 1.0 | 1.15 |
| First get | 2.90, 2.41, 3.58 | 1.36, 1.94, 0.89 | **0.47** | 0.6 |
| Put 8 MiB, new keys | 0.34, 0.46, 0.54 | 0.76, 0.85, 0.84 | 1.8 | 1.8 |
| Overwrite | 0.67, 0.88, 1.00 | 0.97, 1.52, 1.47 | 1.7 | 1.5 |
| First get | 2.93, 3.77, 3.94 | 1.71, 3.06, 3.36 | 0.8 | 0.9 |

`holdfast bench` with blocks of 1 MiB gave 1.45 times the puts and 1.12 times the repeated gets with 16 ranks, and 1.11 and 0.87 with 8. Valkey was not run.
A block of 1 MiB is mostly the cost of its messages: each fragment wakes two processes.

Ranks grew by 1.60 to 1.67 times their blocks, and by 1.71 for the brief's mix of sizes, of which the smallest are not coded. With whole copies it is 4.0 to 4.07.
In one `holdfast chaos` run with 1 GiB of blocks, a chassis lost power, a node was killed 2 s later and another paused. Every promise was kept, and the longest stall was 300 ms.
With 256 ranks on the same four cores, both ways of coding failed most first tries, and one rank was suspended in each. That was not traced, or compared with whole copies.

| Tried on loopback | Gain by itself |
|---|---|
| Data rows arrive in their place in the block, which is then not hashed again | First gets of 8 MiB went from 3.3 to 3.7-5.2 GB/s. Those of 1 MiB did not change |
| No lending of pages under 128 KiB | None, so it was not kept |
| Drops share their messages for 100 ms instead of 10 | Overwrites of 1 MiB went from 3.0 to 2.6-3.0 s/GB, which is within the noise |

## Which jobs code

Coding is the default, and has no switch: `HOLDFAST_COPIES` asks for whole copies. For the shapes, `bench/coding.py` timed a cycle in which all ranks put, overwrite and read each block once.
Cells are the coded speed over that of four copies, from medians of three alternating runs on three cores of a crowded machine. Loopback runs differ by up to 1.5 times among themselves.

| Nodes, domains | Code | Memory | Loopback, 1 MiB | 8 MiB | 200 Mbit/s, 1 MiB | After the worst promised fault | Chosen |
|---|---|---|---|---|---|---|---|
| 5, 5 | 2+3 | 2.51 | 1.16 | 1.08 | 1.53 | Whole copies | Copies |
| 6, 6 | 3+3 | 2.01 | 0.83 | 1.43 | 1.76 | Whole copies | Copies |
| 7, 7 | 4+3 | 1.76 | 1.39 | 1.78 | 2.13 | 2+3 | Coded |
| 8, 4 | 4+4 | 2.01 | 1.22 | 1.39 | 1.84 | 3+3 | Coded |
| 12, 3 | 6+6 | 2.01 | 0.93 | 1.31 | 1.82 | 3+5 | Coded |
| 16, 2 | 7+9 | 2.30 | 0.84 | 1.09 | 1.58 | Whole copies | Copies |
| 16, 4 | 10+6 | 1.61 | 0.88 | 1.44 | 2.01 | 6+6 | Coded |

We had expected narrow codes to lose. None does where links are the limit, and on loopback all are about level for 1 MiB. So speed alone gives no line. Our first rule, that coding must halve the bytes, was arbitrary.

The three shapes that gain least on links are also those in which one promised fault leaves no code. They need the same `HOLDFAST_MEMORY` as with whole copies, that fault has every block
rewritten, and a store that was filled with coded blocks could then not be made safe again. So **a job codes if a code is left after any promised fault** (`codes_blocks`). The others give up 1.5 to 1.8 times the speed on slow links for that.

## A slow node

All ranks put blocks, and one node's link has a tenth of the speed. The cells are the seconds that the other nodes need: calm, with that node idle, and with it writing too. Simulated, one run each.

| Rule | 32 ranks, 8 MiB | 128 ranks, 8 MiB | 64 ranks, 1 MiB |
|---|---|---|---|
| Small fragments are sent unasked; the last keeper gets an eighth more time | 3.1, 3.2, 5.3 | 4.2, 5.1, 6.6 | 3.0, 5.0, 5.1 |
| Only to prompt keepers; it gets 5 ms | 2.9, 3.2, 5.1 | 4.3, 4.1, 6.7 | 2.9, 4.3, 3.3 |
| **That, and the coder paces its pieces** ([1251](bugs/1251-keepers-fill-a-slow-coders-link.md)) | 2.9, 2.7, 3.0 | 3.9, 3.7, 4.7 | 2.7, 3.6, 4.4 |
| The same, aiming for twice the queue | 3.0, 2.9, 3.7 | 4.2, 4.3, 4.5 | 2.8, 3.7, 4.0 |

We had guessed that puts waited for the slow keeper. They waited for its ranges: it is also a holder, and fragments filled its link.
On real processes the first shape took 5.5, 3.1 and 5.2 s under the second rule, and 3.1, 3.3 and 3.0 s under the third. Calm runs took 2.8 to 3.1 s. Blocks of 1 MiB still miss the aim of 1.25 times.

## A lasting overload

Puts served a second in `holdfast sim overload --coding --nodes 16 --gigabits 1 --seconds 15`. Simulated, one or two seeds.

| | 16 ranks, 1 MB, 3,600 offered | 64 ranks, 8 MB, 560 offered |
|---|---|---|
| Whole copies | 262 to 273 | 34 |
| Coded | 327, and falling | 82 |
| A keeper's pulls have no deadline | 465 | 110 |
| **That, and six scatters at once** ([1252](bugs/1252-one-coders-backlog-idles-all-links.md)) | 863 | 109 |

## Large jobs

A caller can keep a link to every rank only up to about 190 ranks.

| Option | Verdict |
|---|---|
| Primaries always code | It misses both aims; see the second row below |
| Keep a block's fragments on its writer's crew | Puts need no dial. But sweeps, drops and leaving would involve every range, and memory would follow the writers |
| Relay through a rank of the caller's node and one of the keeper's, so that a node's ranks share 2,000 links | No dial, but two more copies of each byte and a second protocol. Not built |
| **Dial, if the fragment has 256 KiB, or has 32 KiB and links are full** | A dial costs processor time and few bytes, and the primary's way the opposite. Such links close after 2 s |

| 1,024 ranks on 1 Gbit/s, 8 MiB each; simulated seconds | Put | First get | Dials for both |
|---|---|---|---|
| Blocks of 1 MiB: whole copies | 2.77 | 1.00 | 25,000 |
| By the primary | 1.99 | 1.57 | 35,000 |
| Always by the caller | 1.17 | 0.76 | 208,000 |
| **By that rule** | 1.28 | 0.80 | 201,000 |
| Blocks of 8 MiB: whole copies | 3.36 | 1.13 | 6,000 |
| By that rule | 1.32 | 0.83 | 32,000 |

These runs charge a dial its packets, but no processor time. Its real cost at this size has not been measured.

## Against the aims

At default settings, on 16 nodes in four domains unless the row says otherwise. Real runs had three cores of a crowded machine, and are ratios of medians of three alternating runs. They predate the rests of blocks on busy processors.

| Measure | Aim | Measured | Cause of a miss |
|---|---|---|---|
| Memory | Under 1.8 | 1.61 to 1.73 in 14 runs, and 2.20 in one that had failed tries. Earlier, 1.71 for the brief's sizes | Probably the stripes that failed tries keep for 30 s |
| At 2,000 nodes | 1.6 | 1.56 by `plan`; 1.594 simulated | |
| `HOLDFAST_MEMORY` for the brief's job | 750 MiB | 695 MiB by `plan` | |
| Puts of 1 MiB at 200 Mbit/s: new keys, overwrites | 2.3 | **1.8, 2.0** | Coding sends 1.6 times the data against 4.3, but the links were only half full. Before coders were paced we measured 2.4 and 2.3, on four cores. We did not separate the two |
| Of 8 MiB | 2.3 | **1.9, 1.8** | The same |
| With too few links for all keepers | 1.7 | 1.7, 1.9 | |
| First gets there, 1 and 8 MiB | 0.9 | 1.19, 1.11. Simulated at 1,024 ranks, earlier: 1.25, 1.36 | |
| First gets on loopback, 1 and 8 MiB | 0.6 | 0.68, 0.90. In busier hours the first was **0.47 to 0.50** | Ten pulls and ten wake-ups for each block. Over half of the profile is the kernel's, and no function of ours has 2% |
| Puts, times Valkey: 1 and 8 MiB | 2.3 | **1.06** and **0.79** in two series; 2.85 | Three whole copies also reach only 1.19 and 1.06 here, with 16 ranks on three cores. Each block wakes 16 keepers |
| Repeated gets of 1 MiB, times Valkey | 1.25 | **0.54**, on 128 keys | Not coding: three whole copies reach 0.52, and plain TCP 0.97 |

`bench/compare.py` spreads its gets over 2 GiB, so in its short runs most are first or second reads. That gave 0.45 times Valkey, and 1.04 with whole copies. The aims against Valkey were set on 32 cores, and need measuring there.

## What is left

- A lone writer whose own link is the limit sends 1.6 times the bytes that it did.
- A new generation of a range gives up the stripes under way, so those puts send their fragments again. So does a view that makes them unsafe.
- A keeper does not check its fragments. A damaged one is passed over by readers, but still counts.
- A primary looks at each of its writes under way in every turn, which is slow with hundreds of small blocks.
- A lone writer should leave the coding to its primary, but cannot tell that it is alone.

## What the seeds find

Two earlier searches failed in 21 of 8,881 and 27 of 20,000 coded seeds, mostly for want of full copies. In five that we traced, one rank had sent 102 to 114 MiB at exactly its set 1 MiB/s when the 120 s ended.
So the plan was wrong: it drew values 15 times the usual size, and not the repair rate. It now scales both. Of the next 20,000 seeds six failed, and none lost or leaked a fragment.

| Seeds | Failure | Cause |
|---|---|---|
| 1 | An unsafe put | [1464](bugs/1464-filler-acknowledges-unsafe-block.md), fixed |
| 2 | A block was still lost after a reset | In the one traced, the check went on while the block's holders were a view behind. It now waits for them |
| 2 | A range did not serve | [1465](bugs/1465-restarts-wait-for-a-filler.md), fixed |
| 1 | A rank stayed suspended | Tests of its speed did not end. Seeds without coding fail this check too |

Three seeds of other searches left over 1% of a flood's writes `Unknown`. The one traced had no block in it. One ordinary seed in seven now codes, so a plain search covers both.
