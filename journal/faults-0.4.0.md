# Faults, measured

These figures are of release 0.4.0 or earlier.

What failures cost on real processes at default settings, on one machine. [chaos.md](../docs/contributing/chaos.md) describes the load,
the faults and each figure. [scale.md](scale-0.4.0.md) has larger jobs on many machines.

## Method

```sh
bench/faults.py --out results
```

The job has 512 ranks on 64 nodes in 8 chassis, and holds 8.6 GB in 4 copies. Each rank makes Tidewater's peak of 47 calls a
second, beside the probes and hot keys. Each node has its own network namespace, and silence means that its packets are dropped.
The default link budget gives routes of two hops.

The machine is an otherwise idle VM with 32 AMD EPYC cores, so sixteen ranks share each core. Its memory was touched once
beforehand, as the first touch is very slow there.

The whole script takes three hours. The table has four of its scenarios, each run three times with `--route default`
and **shortened** to the length shown. The fault comes 5 s into the load. **All four rows are of an earlier version**, before this release's
changes to failure detection, replication and placement. [Three later runs](measurements.md#faults-again-at-215bcaa) stalled
for 97 and **421** ms after a killed node, and 312 ms after a silent chassis.

## Results

No run broke a promise, no healthy rank got an error or was suspended, and every audit read every key.
Each figure is the worst of three runs, and bold ones miss their target.

| Fault | Scenario | Load, s | Stall, ms | Best run | Target | Slowest call, ms | Repair | Requests | p99 | Full copies, s |
|---|---|---|---|---|---|---|---|---|---|---|
| A node killed | `kill` | 12 | **207** | 76 | 100 | 654 | 1.02 | 1.00 | 1.9 | 1.9 |
| A chassis silent | `silent-chassis` | 12 | 384 | 314 | 430 | 681 | | 1.08 | | |
| A chassis and a node silent | `chassis-node` | 45 | 816 | 644 | 3,000 | 816 | 1.00 | 1.07 | **66** | 31 |
| A node paused for 20 s | `pause` | 30 | 470 | 241 | | 502 | **1.13** | 1.02 | 2.7 | 21 |

Repair is bytes copied over bytes lost, or for the pause over the bytes written to the node meanwhile (target 1.1).
Requests, and p99 during repair, are over their calm values (targets 1.5 and 2). Full copies are due within 60 s.

- **A stall includes the machine's own delays.** Before any fault, the longest call of a run took 62 to 325 ms, and p99 was 4 to 37 ms.
  Without blocks, the killed node's stall was 70 to 110 ms.
- **Repair after a chassis slows small calls.** Their p99 was 62 to 382 ms while copies moved. That includes the failover, as ranges
  below three holders are copied at once. Without it, the ratio is 2.2 to 9.5.
- A silent node's copies are rebuilt only after 30 s, in case it returns. The runs of the silent chassis ended before that.
- A killed process closes its sockets only after Linux has freed its memory. These ranks hold 70 MB. Expect a rank with
  gigabytes to stall keys as long as a silent one.

The other scenarios, and routes of three hops, were not measured on this release. The journal has
[the previous release's results](measurements.md#faults-on-the-previous-release).

## Bad links, and repair under load

Real processes in network namespaces, three runs a row, with four or five jobs at once on four cores of a busy machine.
The build was `-O1`. Bold figures miss their target.

```sh
python3 bench/overload repair times=0,0.85,4.7 --repeat 3 --jobs 4
python3 bench/overload repair count=1 fault=kill,leave times=0,4.7 seconds=30 --repeat 3 --jobs 4
```

| 40 nodes on 10 Mbit/s, 4 MB a range, 4 KB puts | No load | 0.85 times capacity | 4.7 times | Target |
|---|---|---|---|---|
| Two holders killed: their keys are on three nodes again after, s | 6.9, 6.9, 7.1 | **9.1, 9.5, 9.7** | 8.4, **9.2, 9.8** | 1.25 times no load |
| Copies are full after, s | 14.0, 14.0, 14.1 | 21, 23, 24 | 25, 26, 29 | 3 times |
| One node killed: copies are full after, s | 6.9, 7.0, 7.0 | | 17, 18, 19 | 3 times |
| One node leaves, s | 6.9, 6.9, 7.0 | | 10, 11, 13 | 3 times |

Of the nine runs at 4.7, one suspended a healthy rank, and two had a call of over 2 s: 2.04 and 2.16 s.

```sh
bench/bad_links.py --jobs 5
```

| 16 one-rank nodes | Result | Target |
|---|---|---|
| Links 80% full at 270 packets a second; a chassis returns after 20 s | Keys stall 0.68, 0.80, 0.97 s | 2 s |
| Those links at half speed for 10 s | Calls fail meanwhile. None does, and p99 is under 0.5 s, from 0.75, 1.25, 1.5 s after its end | 2 s |
| Two chassis lose their links to each other | One is out after 1.2 to 1.3 s, in 2 views | 3 s, 5 views |
| 12 random pairs of nodes do | Settled after 1.3 to 1.4 s, in 1 or 2 views. Of five other runs, one took **8.8 s and 10 views** | The same |
| A node drops large packets | Out after 1.7, 1.7, **4.1** s | 3 s |
| The same from the load's start | Out after 1.7, 2.6, **3.2** s | 3 s |
| Its link falls to 20 Mbit/s | Out after **6.0, 6.6, 9.3** s | 3 s |
| 2% of packets are answered by resets for 3 s, 21 times | Keys stall 0.8 to 2.0 s | |

The times to be out include the wait for a large write that meets the fault: the job makes five a second, and most miss that node.
During a cut, calls stall for 2.8 to 3.7 s, counting those made on the side that is suspended.

A job of 1,024 ranks with 160 descriptors each closes in 1.6 to 1.8 s on four cores.
