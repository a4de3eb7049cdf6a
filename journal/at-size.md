# The coded job at full size, before it is run

A real run of 16,000 ranks with 4 TB is too dear to repeat. This entry looks for what would break in it, and in a job twenty times as large.
[full-job.md](full-job.md) has the real runs. Everything here is **simulated or computed**, unless it says otherwise.

## Simulating coded blocks

`holdfast sim --scale` now starts with coded blocks, and can overwrite and read them. 4 TB are 2.3 million blocks with 50 million fragments.

| Option | Verdict |
|---|---|
| Store them through the protocol | A block takes about 1,000 events of 7 to 13 µs, so that would take hours |
| **Put heads into tables and fragments onto keepers, with blocks of one size sharing their fragments** | The whole job takes 17 GB |

I had expected memory to be the simulator's limit. It is time: rebuilding after a chassis and 5% would take about three hours at full size. So the job was run three ways, once each, just after b48d02a9.
All have 2,000 nodes, 64 to a chassis, with 3.1 Gbit/s for each rank. Small calls ran at the peak rate for 0.3 to 0.5 s after each event, or until every range served.

| | All the data | All the ranks | One rank a node |
|---|---|---|---|
| Ranks; data | 16,000; 4 TB | 16,000; 64 GB | 2,000; 100 GB |
| Faults | A chassis is killed in a burst | A chassis loses power in a burst, and 5% are killed 0.4 s later | A chassis is killed in a burst, then 5%; a second burst meets the rebuild |
| Memory over the data: first; highest | 1.594; 1.594 | 1.594; 1.664 | 1.594; 1.653 |
| The fullest machine: first; highest, in MiB | 3,128; 3,136, of one node | 59; 79, of one node | 167; 207, of two nodes |
| Stall of small calls | 17 ms | 265 ms | 155 ms |
| Longest wait of a block | 46 ms | 2.1 s | 0.6 s |
| Most links of a rank; most sockets | 674; 783 | 708; 789 | 138; 348 |
| Dials to open; through the faults | 7.6 million; 556,000 | 7.6 million; 645,000 | 107,000; 160,000 |
| What the dead held; blocks rewritten and copies made | 204 GB; 5 GB | 8.4 GB; 38 GB | 13 GB; 56 GB |
| All is rebuilt after | 3.1 s | 33 s, with the wait for the silent | 3.5 s |

No small call failed, no healthy rank was suspended, no block was lost or left unsafe, and the histories were right. The search for leaked fragments was cut out of the first two runs for lack of time. The third passed it.

```sh
holdfast sim --scale --peak-seconds 0.5 --calm-share 0.005 --block-calls 0.05 --memory-mebibytes 680 \
  --burst-blocks 2 --burst 0.1 --fault kill:domain=1@0.105     # The first column: 30 minutes of one core.
```

- **A chassis takes at most one keeper of a crew, so it rewrites nothing.** That needs more domains than a crew has nodes. With eight domains, as in the runs of 1,024 ranks, it has every block rewritten.
- **A random 5% has 35% of all blocks rewritten, and 64% after a chassis** (computed, for one draw). That is 1.4 and 2.6 TB, gathered once and scattered 1.6 times, for 0.3 and 0.5 TB lost.
- The same load costs a rank 407 messages a second, against 360 at 1,024 ranks and 364 at 4,096, which have four copies instead of five. Machines that were 82% busy would be about 93% busy.

## The memory of a machine with 16 ranks and 8 GiB

Such a machine had 7,714 MiB available. In the real run of 1,024 ranks, its ranks took 230 MiB beyond their data while calm, and about 600 more at the peak. A busy rank's pool keeps 40 MiB.
At 16,000 ranks the views add 230 MiB, as the harness keeps a second one, and the sockets 60. The victims below are those of `chaos --tidewater` with its first seed.

| Fullest machine, with 250 MB a rank, in MiB | Code | Calm | 5% are down, and a quarter of the blocks are rewritten | All are |
|---|---|---|---|---|
| 500 nodes | 12+8 | 7,500 | 7,850 | 8,850 |
| 512 nodes | 12+8 and 9+7 | 7,950 | 8,150 | 8,900 |
| 2,000 nodes | 16+9 | 7,400 | 7,750 | 8,800 |

A crew's blocks stay in the crew, so one that has lost five nodes puts 16/11 as much on each of the others. So 4 TB fit while calm, and about 3.2 TB through the faults.
I had expected 512 nodes to be the easier run. Their crews are smaller, and 1 TB hardly fits at all.

## What changed in the harness

- `--fill-to` stores more blocks between the load and the audit. A second job would have stored everything again, and audited nothing that had been through the faults.
  Each rank audits the blocks that it filled, so no barrier is needed, and a block that found no room is not taken for lost.
- The audit is drawn in shares of 16 blocks. With one share for each rank, the real audit took about 195 s, where its traffic would have taken 72 s if spread evenly. The gain has not been measured.

## What was read, and is harmless at 16,000 ranks

| | Cost |
|---|---|
| Sockets | 5.5 KB each, so 70 MB on a machine. A rank needs `ulimit -n` of 1,560 for all the links of walks |
| Keepers' sweeps | 3,100 names for each rank in a minute |
| 800 restarts at once | Each of the 64 ranks on record sends about 25 whole views |
| `holdfast check` | Measured: 0.9 s and 100 MB for 1,024 ranks. The sample grows with the job, so the history grows only 1.4 times |
| A machine's records | About 350 KB, mostly empty buckets of histograms. `xz` makes that 50 KB |
| Indexing the ledger before the launch | Measured: 21 s of one core on each machine |

## A whole weather machine

That is 2,500 nodes of 128 ranks with 60 TB, which loses a cabinet of 256 nodes. The simulator cannot hold 320,000 ranks. It ran one rank of each node, with a 128th of the link and a tenth of that rank's data.
The killed cabinet stalled small calls for 260 ms, with no error, and a block waited for 3.8 s. Memory went from 1.72 times the data to 1.82. Everything was rebuilt after 11 s, which suggests two minutes for all the data.

**What breaks first is that every rank keeps the whole view.** These were measured on one real process, with cold caches.

| Ranks | 1,024 | 16,000 | 80,000 | 320,000 |
|---|---|---|---|---|
| Layout and view, MB | 0.5 | 6.3 | 30 | 120 |
| Applying a view that suspends one rank; a domain, ms | 0.06; 0.09 | 0.4; 0.7 | 2; 7 | 16; 48 |
| A whole view as it is sent, MB; encoding it, ms | 0.07; 0.4 | 1.2; 5 | 6.4; 27 | 26; 168 |

1. **Memory.** The views take 15 GB of each node, and 38 TB in all, beside 103 TB for the data.
2. **Restarts.** The cabinet's 32,768 ranks would each fetch a view from one of 64 ranks. Each of those would encode for at least 86 s, in steps that are nearly the detector's timeout.
3. **Every view** stops all ranks for 20 to 80 ms, with their own scans of it.
4. **Ten cabinets are fewer than a crew's nodes.** The loss takes two or three keepers of every crew, so all 60 TB are rewritten, and again when the cabinet returns.

None of these is fixed. A node's ranks could share one view in memory. Until then, such a job should open the store on about eight ranks of each node, and attach the others as guests. That shape has not been run.
