# Real runs on several machines

What the first runs taught. [many-machines.md](many-machines.md) continues it.

## Overloaded links fed false suspicion

The first run was 1,024 ranks on 16 four-core virtual machines, whose traffic passes through a
userspace tunnel. Storing 2.6 million ledger entries took 80 s, and the job went through **1,522
views**. Every answer was right, but 13 calls took over 2 s.

The simulator and the runs on one machine had shown none of this, as neither drops packets. The
tunnel's queue did: 20,000 and 68,000 drops on the two machines that we looked at. TCP waits 200 ms before
it resends, so one lost packet on a heartbeat's connection is nearly the detector's whole limit, and
two are beyond it. Each suspension then cost a view, a failover and a copy, on the same full links.

| Cause | Change |
|---|---|
| A lost packet looks like silence | Sockets resend after 50 ms, where the kernel allows it |
| Each rank judged only its own lateness | A rank that is back within 3 s was a false alarm, and every rank sees that in the view. Several of them stretch all timeouts, up to 1.2 s |
| The load itself: 12 packets a put | The harness stores the ledger range by range |

The simulator gained `--drop-share` to reproduce the storm. The first change was a mistake, and the
three did not end the storm: see [congestion.md](congestion.md).

## Links stayed broken after a partition had healed

On 256 ranks and 16 machines, with the machines themselves paused, cut off and powered off, the five promises held. The pause, the partition and the power loss each stalled keys for 0.28
to 0.36 s. The worst stall of the run, 1.26 s, came *after* the partition healed: for 4 s, calls
through the returned ranks needed one, two or three retries. The first guess was the 5 s handshake
timeout. The cause was idle connections that one end had given up during the cut, each of which
swallowed one message. Links are now renewed after a cut, which on one machine took the slowest such
call from 415 to 545 ms down to 89 to 131.

## Five runs of 16,000 ranks

The plan was 250 machines of 64 ranks. We got 115, and later 184, and a chassis has to be made of whole
machines. A machine's tunnel passes 20,000 to 27,000 packets a second, so a rank had about 200 where
Tidewater's peak needs 580. Every run held the 40 million ledger entries. The chassis's packets were
dropped by nftables on its own machines. Each row adds to the one above.

| Run | Machines | Calls a second | Change | Chassis | What happened |
|---|---|---|---|---|---|
| 1 | 94 | 96,000 | None (923ba93) | Cut for 45 s | Started and stored its data, collapsed as the load began, and was still collapsed 4 minutes later. Stopped, so there is no record |
| 2 | 157 | 96,000 | Dials thin out (6210979) | Cut for 45 s | No collapse, but 1,474 views, 6,343 healthy ranks suspended, a stall of 35 s and 428 calls of up to 7 s. The audit missed 0.5% of the keys |
| 3 | 157 | 65,000 | Views are paced (cb48326) | Cut for 45 s | The cut stalled keys for 0.64 s. **The heal stalled some for 30 s**, with 89 calls of up to 4.1 s. The audit missed 7,425 keys |
| 4 | 157 | 65,000 | None | Gone for good | All five promises kept. This is the run in the docs |
| 5 | 157 | 65,000 | Copies start further apart (db34c5f, removed) | Gone for good | As run 4, but 10.5 s after the 5% instead of 9.6, and one call of 2.07 s |

No record shows a wrong answer or a lost write. Runs 2 to 4 each made the load easier as well, so
they do not isolate the changes, and **run 4 avoids the heal and does not cure it**.

**A rank dialed without limit.** In run 1 the first calls each opened two links, at seven packets a link.
A dial is given up after 500 ms and made again with the next message, and the far kernel repeats its answer
five times. One machine counted 6.6 million resent SYNs and SYN-ACKs, of 6.8 million resent packets. TCP's
congestion control does not reach across connections, so `net/dial_budget.h` does that for dials.
The listener also repeats its answer only once (`TCP_SYNCNT`). The two were not measured apart, and the
budget's constants are first guesses.

**Views came 20 a second.** Every view costs each rank a message, and a fetch if it arrives out of
order: 3.4 million fetches in run 2, and 95,000 in run 3. The council now allows a few views at once and
then one in 300 ms at this size. Below about 1,000 ranks the pace is faster than views ever came.
The pace has a price. In the simulator's 20 draws of 5%, the slowest stall rose from 2.1 to 3.5 s, probably as the views that
list urgent copies wait their turn. Letting those go first, like suspensions, was not tried.

**Clocks looked like stale reads.** Checked with `--clock-uncertainty 100`, run 3 had 13 violations of P2,
and the ten that it printed were each by under 20 ms. We then measured the clocks with an exchange of timestamps:
they were 138 ms apart, and 162 ms ten minutes later, and the machines at the two ends were those in the
violations. At 140 the record is clean. Runs 4 and 5 were checked at 150 and 170.

**The burst of copies was not why the 5% stalled.** In run 4, 4.2 of 5.7 GB moved in the two seconds after the kill, which
looked like the cause. Spreading them over 10 s changed nothing. In both runs the median machine resent 300 to 500 packets a
second and the worst 16,000 to 19,000, and petitions were repeated 62,000 times, so the machines that hold the council
are the next suspect.

## What is still wrong

- **A chassis that returns is overwhelmed.** Its ranks fetch their views, renew their links, take back
  their place as hops, are copied to and send 45 s of their own backlog, all at once. Their machines were
  99% busy, they were suspended again, and each return repeated the work. On 2,048 ranks this cost 8 to 9 s
  and calls of 5 s. A returning rank should take its roles back one at a time.
- **The audit's burst has the same effect.** It reads 40 million keys in about two seconds. In run 3 that left
  some ranges unusable for 18 s, and probably three for the 30 s after which the audit gives up.
- Membership's messages queue behind data, so a view takes over a second on full links.

## A busy machine is no place for these runs

The first 1,024-rank run on one machine, at `--rate 10 --probe-rate 5`, shared its 32 cores with
builds and tests. It kept the five promises, but stalled for 2.8 s with 303 errors and suspended 11
healthy ranks; even calm calls took up to 511 ms. At eb9fe79, 1,024, 2,048 and 4,096 ranks stalled for
0.36, 1.8 and 4.7 s on the busy machine, and for 0.31, 0.74 and 2.9 s on an idle one.

## The figures of that time

These stood in the manual up to b7aa303, and predate flow control. [many-machines.md](many-machines.md) has the later runs.

### Real, many machines

Virtual machines with 5 or 6 EPYC cores, whose traffic passes through a userspace tunnel. It has a
round trip of about 2 ms and carries about 20,000 packets a second for a machine. This is the command for
machine `$M` if each holds 8 nodes; [chaos.md](../docs/contributing/chaos.md#on-several-machines) has the rest.

```sh
HOLDFAST_RENDEZVOUS=$FIRST_MACHINE:9000 HOLDFAST_SECRET=$SECRET \
  holdfast chaos --nodes 2000 --ranks-per-node 8 --nodes-per-domain 64 \
  --nodes-here 8 --first-node $((8 * M)) --out records/$M --costs --sample 1000 \
  --rate 3 --probe-rate 1 --skew 0.8 --blocks 16GiB --storing-rate 2GiB --block-rate 0.002 \
  --seconds 112 --fault power:domain=1@16 --fault pause:random=1@66+20 --fault kill:percent=5@90
```

The chassis's machines also dropped its packets. Ranks ran under `ulimit -n 1024`, with 1 MiB of blocks each.
Each column is one run, and all four kept the five promises. Bold figures miss their target.

| Ranks | 512 | 1,024 | 2,048 | 16,000 | Target |
|---|---|---|---|---|---|
| Machines | 8 | 16 | 24 | 157 | |
| Start-up, from the last machine's launch | 0.4 s | 0.4 s | 1.2 s | 6.0 s | 10 s |
| Stall, chassis silent | 350 ms | 362 ms | 658 ms | 736 ms | 1 s |
| Stall, node paused | 318 ms | 823 ms | 492 ms | 847 ms | 1 s |
| Stall, 5% killed | 252 ms | 418 ms | 427 ms | **9.6 s** | 5 s |
| Errors on healthy ranks | 0 | 0 | 0 | 18,692, all after the 5% | |
| Healthy ranks suspended | 0 | 0 | 0 | 1,108, all after the 5% | |
| Slowest call | 0.5 s | 0.8 s | 0.7 s | 1.96 s | 2 s |
| Repair over bytes lost | 0.99 | 1.00 | 1.00 | 1.03 | 1.1 |
| Full copies after the chassis, and the 5% | 39 s, 11 s | 38 s, 6 s | 39 s, 7 s | 42 s, 20 s | 60 s |
| All wait for a key, then race one `put_if` | 58 ms | 58 ms | 69 ms | 215 ms | 250 ms |
| Idle rank: messages a second, share of a core | 10, 0.10% | 10, 0.09% | 10, 0.10% | 10, 0.10% | Flat |
| Memory that opening takes | 0.5 MB | 0.5 MB | 0.8 MB | 5.3 MB | |
| Most memory beyond data, with the load's own | 18 MB | 18 MB | 19 MB | **25 MB** | 20 MB |
| Most sockets | 92 | 144 | 152 | 404 | 1,024 |

- Stalls include the time that blocks take to move, also during the repair. At 16,000 ranks a block took up to 804 ms while calm.
- In the chassis's first 3 s, the busiest of the 16,000 sent 1,364 messages and 77 KB a second, and no
  rank used over 4% of a core.
- The audit read all 40,028,272 keys. The history of 227,000 calls was checked with the clocks taken to
  be 150 ms apart; they were measured at 138 ms before and 148 ms after. About 0.5% of the writes outside the
  sample, those from the lost chassis, were not audited.
- The machines launched up to 19 s apart, as each first indexes the ledger. The race is timed across their clocks.
- The 2,048-rank run started its copies further apart than today's code does.

**Four other runs of 16,000 ranks on these links did worse** ([journal](scale.md#five-runs-of-16000-ranks)).
A near repeat had one call of 2.07 s. When the chassis came back after 45 s, some keys stalled for 30 s, calls took
up to 4.1 s, and the audit could not read 7,425 keys. The two runs at 96,000 calls a second predate two fixes: one stalled
for 35 s and audited 99.5% of the keys, and one collapsed and left no record. No record shows a wrong answer.

### Real, one machine

An idle virtual machine with 32 EPYC cores, so the job's rate is held near 20,000 calls a second. An eighth of the
nodes is stopped for good, and later 5% are killed. One run each, under `ulimit -n 1024`:

```sh
holdfast chaos --nodes 128 --ranks-per-node 8 --nodes-per-domain 16 --rate 20 --blocks 512MiB \
  --ledger 250 --skew 0.8 --probe-rate 2 --block-rate 0 --seconds 62 --loopback --costs \
  --fault power:domain=1@5 --fault kill:percent=5@50      # then 256 nodes at --rate 10, 512 at 4
```

| Ranks | Launch and open | Calm p99 | Stall, chassis | Stall, 5% | Errors | Slowest call | Repair over lost | Memory beyond data |
|---|---|---|---|---|---|---|---|---|
| 1,024 | 2.5 s | 2 ms | 330 ms | 228 ms | 0 | 330 ms | 1.00 | 3 MB |
| 2,048 | 4.8 s | 26 ms | 492 ms | 664 ms | 0 | 664 ms | 1.00 | 8 MB |
| 4,096 | 10.9 s | 185 ms | 2.4 s | 2.9 s | 2,524 | **2.01 s** | 1.00 | 13 MB |

No answer was wrong or lost. At 4,096, with 128 ranks on each core, one call overran the 2 s and 10 healthy
ranks were suspended.

### Simulated

Everything in this section is **simulated**. `holdfast sim --scale` runs the library's own protocol
code for every rank, with modelled machines. The figures do not depend on the computer that runs it.

| Modelled | |
|---|---|
| Network | 25 Gb/s each way for a node, shared by its ranks; 25 to 35 µs one way; no limit between chassis |
| Processor | One core a rank: 2 µs a waking, 3 µs for each peer read or written in it, 0.5 µs a message, 0.25 ns a byte |
| Data | 250 MB a rank in blocks of 64 KB to 8 MB, counted and not stored, and placed in the tables before the run. The ledger is cut from 2,500 to 100 entries a rank unless stated |
| Load | 47 calls a second from each rank, a fifth of them puts of 128 bytes, on keys drawn evenly. The peak runs through each fault until every key is usable, and a lighter load then runs until copies are full |
| Checks | The history of one key in 16 with a final audit, and every listed holder's share of the starting data |
| Left out | Start-up, waiting for a core, the time to derive a view, and puts of blocks |

Stall is the longest time for which any range was unusable to a healthy rank.

#### 16,000 ranks

2,000 nodes in 64-node chassis hold 4 TB in 5 copies, and make 750,000 calls a second.

```sh
holdfast sim --scale --peak-seconds 1 --fault power:domain=1@0.1     # about 4 minutes and 4.1 GB
```

| `--fault` | Stall | Errors | Copies lost | Repair bytes | Full copies after |
|---|---|---|---|---|---|
| `kill:random=1@0.1` | 1 ms | 0 | 10.2 GB | 10.2 GB | 16 s |
| `pause:random=1@0.1+20` | 228 ms | 0 | 0 | 217 KB | 21 s |
| `power:domain=1@0.1` | 244 ms | 0 | 641 GB | 641 GB | 49 s |
| `power:percent=5@0.1`, 11 of 20 draws | 0.46 to 1.4 s | 0 | 1.0 TB | 1.0 TB | 47 to 51 s |
| The other 9 draws | 2.3 to 3.5 s | 717 to 2,506 | 1.0 TB | 1.0 TB | 48 to 52 s |

The draws are `--seed` 1 to 20, with `--calm-share 0.005`. In the slower nine, some ranges were left
with fewer than three holders and could not serve until they had been copied. No run lost a write,
gave a wrong answer or suspended a healthy rank. Repair after silence includes a wait of 30 s.
The whole ledger, the hot keys and 30 hours at 1,024 ranks are from commit 923ba93, which did not yet pace
views. The 30 hours at 128 ranks are from before 0.1.0.

With the whole ledger of 40 million entries (`--ledger-entries 2500 --peak-seconds 14 --fault
kill:domain=1@0.1`, 15 GB), a killed chassis stalled keys for 2 ms, no call failed,
and copies were full after 19 s.

| A rank | Hops | Links | Messages sent a second | Share of a core |
|---|---|---|---|---|
| Idle, as at 64 ranks | | | 10 | 0.01% |
| At the peak, mean | 1.98 | 123 at most | 580 | 0.5% |
| The busiest in the second after a chassis is lost; it is on the council | | 258 at most | 1,275 (447 KB) | 1.1% |

`--hot-keys` sends all ranks to one key at the same instant:

| All ranks | Slowest answer, 16,000 ranks | 100,000 ranks |
|---|---|---|
| Wait for one key, then race one `put_if` | 21 ms | 113 ms |
| Add to one counter | 20 ms | 111 ms |
| Get one 8 MB block | 134 ms | 179 ms |

#### 100,000 ranks

```sh
holdfast sim --scale --nodes 12500 --block-megabytes 40 --ledger-entries 10 --peak-calls 7.5 \
  --peak-seconds 1 --calm-share 0.002 --fault power:domain=1@0.1     # about 8 minutes and 8 GB
```

The job's totals stay at 4 TB and 750,000 calls a second. Routes take 3 hops, no rank has more than
163 links, and an idle rank still sends 10 messages a second. A silent chassis stalls keys for 271 ms
with no errors, and its 102 GB are rebuilt once, by 47 s.

#### 30 hours

A node loses power every 3 hours and restarts empty 10 minutes later. Between faults the load is
under 1% of the peak. Neither run had an error, and no stall passed 290 ms.

```sh
holdfast sim --scale --nodes 128 --nodes-per-domain 16 --seconds 108000 --calm-share 0.002 \
  $(for hour in $(seq 3 3 27); do echo --fault power:random=1@$((hour * 3600))+600; done)   # 30 minutes
```

| The simulator's heap, for all ranks | 2 h | 8 h | 14 h | 20 h | 30 h |
|---|---|---|---|---|---|
| 128 ranks (32 nodes of 4, `--calm-share 0.005`), MB | 20 | 21 | 21 | 22 | 23 |
| Its exactly-once records | 61,099 | 65,527 | 65,540 | 65,542 | 65,542 |
| 1,024 ranks, MB | 156 | 307 | 366 | 390 | 542 |
| Its records, millions | 0.6 | 1.9 | 2.7 | 3.2 | 3.7 |

A copy of a range keeps one record for each rank that has ever written to it, so memory grows until
every rank has written to every range, and is then nearly flat. The smaller job reached that limit.
The larger had not yet reached its own, of 4.2 million. At the 150 bytes a record seen here, the limit
for 16,000 ranks would be about 12 MB a rank.

#### The simulator against real runs

Each simulated run has the real job's shape, rate and nearly its bytes, on the modelled network.

| Ranks | Real hardware | Fault | Real stall | Simulated | Real time to full copies | Simulated |
|---|---|---|---|---|---|---|
| 512 | [One machine](faults-0.4.0.md) | Node killed | 49 to 60 ms | 1 ms | 13 to 15 s | 13 s |
| 512 | | Node paused | 286 to 295 ms | 255 ms | 24 to 26 s | 21 s |
| 512 | | Chassis silent | 313 to 331 ms | 228 ms | 43 to 44 s | 43 s |
| 512 | | Two nodes of a group silent | 499 to 630 ms | 327 ms | 43 s | 43 s |
| 1,024 | Many machines | Chassis silent | 362 ms | 211 ms | 38 s | 42 s |
| 1,024 | | 5% killed | 418 ms | 28 ms | 6 s | 12 s |
| 16,000 | | Chassis silent | 736 ms | 213 ms | 42 s | 42 s |
| 16,000 | | 5% killed | 9.6 s | 58 ms | 20 s | 9 s |

The simulator gets right what timers and byte counts decide, and is optimistic wherever the kernel, the
scheduler or a full link does. On one machine, **add 50 ms to its stall after a kill, and up to 300 ms after
silence.** It did not foresee the 9.6 s at all. Its median latency at 512 ranks is 0.25 ms, against a real 1 ms.

```sh
holdfast sim --scale --nodes 64 --nodes-per-domain 8 --block-megabytes 17 --peak-seconds 1 --fault power:domain=1@0.1
holdfast sim --scale --block-megabytes 1 --peak-calls 4 --peak-seconds 1 --fault kill:percent=5@0.1
```
