# Scale

These figures are of release 0.4.0 or earlier.

| Tidewater's number | Reached with real processes | Limited by |
|---|---|---|
| 16,000 ranks on 2,000 nodes | All of them | |
| 750,000 calls a second | 360,000 in that job | The packets that a machine passes |
| 4 TB, and 40 million ledger entries | 17 GB, and all 40 million | Storing 200 GB failed, as some puts of up to 8 MiB found no way through in 120 s |

No run gave a wrong answer or lost a write. **Offered twice what its machines carried, the job of 16,000 ranks broke P4 and P5.**

## Real, many machines

Virtual machines with 8 EPYC cores and 64 ranks each. Their traffic passes through a userspace tunnel with a round trip of 2 to 3 ms.
They share their hosts: in most runs a few lost 15 to 65% of their processor time, and passed that many fewer packets.
This is the command for machine `$M` of 32; [chaos.md](../docs/contributing/chaos.md#on-several-machines) has the rest.

```sh
HOLDFAST_RENDEZVOUS=$FIRST_MACHINE:9000 HOLDFAST_SECRET=$SECRET \
  holdfast chaos --nodes 256 --ranks-per-node 8 --nodes-per-domain 32 \
  --nodes-here 8 --first-node $((8 * M)) --out records/$M --sample 100 \
  --rate 38 --probe-rate 1 --skew 0.8 --ledger 500 --blocks 2GiB --storing-rate 1GiB --block-rate 0.002 \
  --seconds 125 --fault power:domain=1@10+45 --fault pause:random=1@75+20 --fault kill:percent=5@100+10
```

The runs below gave the first fault as `--outside-fault partition:domain=1@10+45`, and the chassis's machines dropped the job's packets with nftables.
Ranks ran under `ulimit -n 1024`. Histories were checked with clocks taken to be 150 ms apart, and every key was audited.

### 2,048 ranks, 77,000 calls a second

Each cell is the longest stall of a small call from that event to the next, and the errors on healthy ranks. Bold stalls miss their target.
Blocks of up to 8 MiB took up to 0.85 s with no fault at all.

| Event | Target | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| The load starts | No errors | 0.26 s, 0 | 0.16 s, 0 | 0.33 s, 0 |
| A chassis falls silent | 0.5 s | **0.58 s**, 1 | **3.8 s**, 519 | **0.60 s**, 0 |
| It returns after 45 s | 0.5 s | **0.64 s**, 0 | **1.1 s**, 0 | **0.86 s**, 0 |
| A node pauses for 20 s | 0.5 s | 0.34 s, 0 | **1.6 s**, 1 | 0.39 s, 0 |
| It wakes | 0.5 s | 0.20 s, 0 | 0.27 s, 0 | 0.19 s, 0 |
| 5% of nodes are killed | 1 s | 0.98 s, 0 | **1.1 s**, 0 | **1.2 s**, 0 |
| They restart | 0.5 s | 0.40 s, 0 | **0.62 s**, 0 | **0.60 s**, 0 |
| Healthy ranks suspended under the load | 0 | 0 | 0 | 0 |
| Views | Under 100 | 43 | 43 | 43 |
| Slowest call | 2 s | 1.80 s | 1.80 s | 1.80 s |
| `close` | 10 s | 1.2 s | 1.1 s | 1.3 s |
| Processor time lost by the worst machine | | 17% | 21% | 14% |

All three kept the five promises. **Weaker machines do worse.** On a set whose worst lost 23 to 44%, three runs of the same protocol stalled for up to 2.0, 7.0 and 3.4 s,
and suspended 0, 62 and 35 healthy ranks. In the second, four of the audit's 2,048 shares went unread, beside a machine that kept dropping packets.

On 1,024 ranks of 16 such machines, 3 ms apart, a barrier took 196 ms at the median and 571 ms at most. A ledger of 40 million tasks gave 14,500 to 17,200 claims
a second, beside 24,500 to 26,700 `put_if`s (one run of `bench/ensemble_scale.py`, timed by the slowest rank).

### Larger jobs, and overload

One run each, with the same faults. The larger two have 64 nodes a chassis and 5 copies.

| | 2,048 ranks, `--rate 95` | 8,192 ranks on 128 machines, `--rate 29` | 16,000 ranks on 250 machines, `--rate 46` |
|---|---|---|---|
| Blocks; ledger entries | 2 GiB; 1 million | 8 GiB; 4.1 million | 16 GiB, of up to 1 MiB each; 40 million |
| Calls served a second | 135,000 of about 195,000 | 241,000 of about 245,000 | 360,000 of 750,000 |
| Errors on healthy ranks | 7.1 million: 33% of reads, 30% of writes | 10,017 | 55 million: 52% of reads, 49% of writes |
| Longest that a repeated call went unanswered | 11.5 s | 3.4 s, after the 5%; 2.3 s after the cut | **42 s** |
| Healthy ranks suspended; views | **126**; 218 | **56**; 83 | **3,162**; 480 |
| Slowest call | **3.2 s** | 1.85 s | **3.3 s** |
| Opening; `close` | 1.2 s; 1.9 s | 5.2 s; 2.3 s | 35 s, most of it waiting for machines to launch; 3.2 s |
| Processor time lost by the worst machine | 50% | 25% | 46% |

The first and last runs predate a fix for late results of a queue on a rank that is cut off, which may explain their slowest calls.
[The journal](many-machines.md) has the runs that led here, and what is known of the causes.

## Simulated

Everything in this section is **simulated**. `holdfast sim --scale` runs the library's own protocol code for every rank, with modelled
machines. It is right where timers and byte counts decide, and optimistic wherever the kernel, the scheduler or a full link does.
The table of faults predates chained rounds and the present detector.

| Modelled | |
|---|---|
| Network | 25 Gb/s each way for a node, shared by its ranks; 25 to 35 µs one way; no limit between chassis |
| Processor | One core a rank: 2 µs a waking, 3 µs for each peer read or written in it, 0.5 µs a message, 0.25 ns a byte |
| Data | 250 MB a rank in blocks of 64 KB to 8 MB, counted and not stored. The ledger is cut from 2,500 to 100 entries a rank |
| Load | 47 calls a second from each rank, a fifth of them puts of 128 bytes. The peak runs through each fault until every key is usable, and a lighter load then runs until copies are full |
| Left out | Start-up, waiting for a core, the time to derive a view, and puts of blocks |

2,000 nodes in 64-node chassis hold 4 TB in 5 copies, and make 750,000 calls a second. A run takes several minutes and 4 GB.

```sh
holdfast sim --scale --peak-seconds 1 --calm-share 0.005 --fault power:domain=1@0.1
```

| `--fault` | Stall | Errors | Views | Full copies after |
|---|---|---|---|---|
| `kill:random=1@0.1` | 4 ms | 0 | 7 | 6 s |
| `power:domain=1@0.1` | 221 ms | 0 | 8 | 37 s, of which 30 are the wait for its return |
| `power:percent=5@0.1` | 328 ms | 0 | 16 | 44 s |

On those 16,000 ranks a barrier takes 11 ms. In a ledger of 40 million tasks, the first 640,000 cost 2.2 calls each, a claim took 365 µs beside 318 for a `put_if`,
and no key was asked over 81 times (`holdfast sim ensemble --nodes 2000`). Each rank reads one key to open a ledger, and at its end [only a few ranks watch each part](ledger-watchers.md#figures).

A copy of a range keeps one record for each rank that has ever written to it, at about 150 bytes. So a long job's memory grows until
every rank has written to every range: by about 12 MB a rank at 16,000 ranks.
