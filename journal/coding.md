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

## A wider window in bursts

In a burst, coders and keepers aim for the same delay. Both shrink their windows for the same queues, and links were idle for a quarter of the time.
Commit 34af7347, on the branch `coding-wide-window`, lets a coder aim for eight times the delay while other ranks put large blocks too.
That met the burst's limit of 1.25 times plain TCP. But in a lasting overload the job then served 25 puts a second instead of 117. A slower burst is the lesser harm, so it was not kept.

## What a repair moves

`bench/faults.py` aims for 1.1 times the lost bytes, which whole copies meet. With coding, `kill` shows 0.05 times and `chassis-node` **4.5 times**. Both follow from two rules.

- A block that lacks only one keeper is not rewritten, as codes are chosen for that. So after one death only small values and heads are copied.
- A block that lacks two is rewritten whole. That job has eight domains and the code 11+5, so a chassis takes two keepers of every block.

The second job therefore moves all its data, for 9/64 × 16/11 = 0.2 of it lost. Runs of 64 nodes with one rank each and 1,177 MB confirm that:

| Killed | Lost, MB | Repaired, MB | Times |
|---|---|---|---|
| A node | 25.5 | 1.1 | 0.04 |
| A chassis | 220 | 1,163 | 5.3 |
| Both | 247 | 1,166 | 4.7 |

The figure counts each block once. Its new fragments put another 1.45 times that on the network. Sending only the missing rows would save most of those, but would need stripes that change.
The gather would stay, as Reed-Solomon needs a whole block's worth to rebuild any row. The aim is left as it is, and is missed. A job with more domains than a crew has nodes [rewrites nothing for a chassis](at-size.md).

## Against the aims

At default settings and at 6ea51082, on 16 nodes in four domains, unless the row says otherwise. Real runs had three cores of a busy machine.
Speeds are over those of whole copies, from medians of three alternating runs of `bench/coding.py`. Shaped runs add `--links 200m --ranks 2 --mib 24`.

| Measure | Aim | Measured | Verdict |
|---|---|---|---|
| Memory for the brief's sizes | Under 1.8 | 1.71; 1.61 to 1.67 for blocks of 1 and 8 MiB | Met |
| At 2,000 nodes | 1.6 | 1.56 by `plan`; 1.594 [simulated](at-size.md), earlier | Met |
| `HOLDFAST_MEMORY` for the brief's job | 750 MiB | 695 MiB by `plan` | Met |
| Odds of loss at 5%; with a keeper of each crew missing | 1 in 8,000; 4,000 | 1 in 8,100; 4,300 by `plan` | Met |
| Puts of 1 MiB at 200 Mbit/s: new keys, overwrites | 2.3 | 2.5, 2.7 | Met |
| Of 8 MiB | 2.3 | **1.8, 2.1** | Missed (1) |
| With too few links for all keepers: 1 MiB; 8 MiB | 1.7 | 2.4, 2.4; 2.1, 2.1. Callers dial, as links are full | Met |
| First gets at 200 Mbit/s: 1 and 8 MiB | 0.9 | 1.24, 1.57 | Met |
| At 1,024 ranks on 1 Gbit/s, simulated once at e5474c00 | Report | Gets 1.18, 1.56; puts 2.2, 2.7 | |
| Puts, [times Valkey](performance-0.6.0.md) on 32 cores at e3115110: 1 and 8 MiB | 2.3 | **2.15**, 4.5 | Missed for 1 MiB (2) |
| Repeated gets of 1 MiB, likewise | 1.25 | 1.26; the runs gave 1.21 to 1.38 | Met, within the noise |
| First gets on loopback: 1 and 8 MiB | 0.6 | 0.67, 0.91 | Met |
| A burst with one node at a tenth of 400 Mbit/s, over its calm time: 8 MiB | 1.25 | 1.08, 1.00, 1.07 | Met |
| 1 MiB, at e5474c00 | 1.25 | **1.30**, 1.12, **1.30** | Missed (3) |
| A burst of 8 MiB over plain TCP, in `bench/bursts.py`'s four ways to put on 400 Mbit/s | 1.25 | **1.49, 1.43, 1.71, 1.49** | Missed (1) |
| The four scripts that first showed failing bursts and slow nodes, at e5474c00 | Pass | All pass | Met |
| Stalls after failures | 1 s | [0.55 s at most](serve-first.md#against-the-aims); **1.57 s and 6.7 s** [at 4,096 and 16,000 real ranks](full-job.md) | Missed at size (5) |
| Bytes repaired over bytes lost | 1.1 | 0.05 for a node, **4.5** with a chassis, **6.6** at 16,000 real ranks | [Missed](#what-a-repair-moves) |
| A chassis and then 5% lost in bursts and rebuilds | Right histories | [Simulated](at-size.md) at 2,000 nodes, and [real](promises-checked.md) on 16 to 28; both earlier | Met |
| No fragment lost or leaked | 200,000 seeds | None in 260,000 | See [the final count](seeds-0.6.0.md#counts) |
| The seeds' checks fail without each rule | All | [16 of 25 rules](keepers-leave.md#removing-each-rule), earlier | Missed (4) |
| An independent try at losing a block | No loss | [None in 143 runs](promises-checked.md) with 897 kills | Met |

1. Links are only about half to two thirds full, for the reason under [A wider window](#a-wider-window-in-bursts). At 200 Mbit/s such a put also needs 1.1 s of its 1.6 at best, so a third of the tries are repeated.
2. Probably processor time: each block wakes 16 keepers. On loopback a coded put of 1 MiB takes 0.7 to 0.9 times that of four copies, for 0.4 times the bytes.
3. The median put is as fast as ever, but the slowest take 0.5 to 1.1 s. In [simulated runs](#a-slow-node) those were of ranges that the slow node holds. The real ones were not traced.
4. Random faults do not hit the moments that the other nine guard. A scripted test fails without each.
5. The weakest machines lacked processor time or packets. At 16,000 ranks calls stalled for 3 s before any fault.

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
