# Performance

These figures are of release 0.4.0 or earlier.

Unless a section says otherwise, figures are from three runs of commit 41c00be on an otherwise idle VM with 32 AMD EPYC cores and 128 GiB, on loopback TCP.
The previous release, b7aa303, ran in turn with it; both were unity builds. Other tenants took up to 4% of the cores' time in a run, which slows small calls most, so compare only
within a table. [`holdfast bench`](../docs/command.md#the-others) describes the loads, and checks every answer. No run had a failed call or a wrong answer.

## Against Valkey Cluster

Times Valkey's rate, with two ranks a core. Bold figures miss their target. The goal beyond these targets is twice everywhere.

| Load | Target | 3 copies | Default copies | Previous release, 3 copies |
|---|---|---|---|---|
| Small calls, 32 in flight | 1.3 | **0.89** | 0.87 | 0.76 |
| Small calls, one at a time | 1.8 | **1.13** | 0.92 | 1.20 |
| The same with leased reads | 2 | **1.78** | | |
| Gets of 64 KiB | 1.2 | **0.87** | 0.95 | 0.59 |
| Gets of 1 MiB | 1.5 | **1.25** | 1.21 | 0.68 |
| Puts of 64 KiB | 2 | **1.57** | 1.20 | 1.13 |
| Puts of 1 MiB | 2 | 2.11 | 1.59 | 1.39 |
| Puts of 8 MiB | 2.5 | 3.77 | 3.04 | 2.44 |
| A whole step on 256 ranks, eight a core | 2 | **1.34** | 1.34 | It has no such load |

```sh
./run.sh test                    # also builds the benchmarks; Valkey or Redis 7 must be on the PATH
bench/compare.py --seconds 1     # a sweep for the best set-ups, then three alternating rounds
bench/compare.py --seconds 1 --clients 32 --cases small-32 small-1 --out build/compare-32
```

`--earlier BUILD` adds another version to each round. Both systems get the same client code, calls and checks. Valkey 9.1.0 has two replicas a shard and no disk, and a put counts
once `WAIT 2` returns. It runs each case in the best of up to eight shapes (three for the step), from 1 shard with 16 I/O threads to 32 plain shards,
as an earlier sweep on the same kind of VM found it. [bench/results](../bench/results) has the runs, and the journal has [the method](benchmark.md).

| Case | Each client |
|---|---|
| `small-32`, `small-1` | 32 or 1 in flight; 80% gets; 128-byte values; Zipf 0.99 over a million keys |
| `put-` and `get-` `64k`, `1m`, `8m` | 16, 4 or 2 in flight; uniform over 2 GiB of blocks |
| `step` | Writes 1 MiB, makes 32 small calls, waits for all, and reads four others' blocks. Valkey's clients wait by polling every 2 ms |

Holdfast's default is 4 copies for 32 and 64 ranks. [Leased reads](../docs/settings.md) trust clocks, and are off by default.
The p99 and CPU columns are medians.

### 32 clients, one a core

| Case | System | Median (worst to best) | To Valkey | p99, ms | CPU-µs a call |
|---|---|---|---|---|---|
| small-32 | Valkey, 3 copies | 599,690 calls/s (459,741 to 641,231) | 1.00x | 11.01 | 43.1 |
| small-32 | Previous release, 3 copies | 957,534 calls/s (577,176 to 993,175) | 1.60x | 2.85 | 33.1 |
| small-32 | Holdfast, 3 copies | 903,081 calls/s (801,263 to 952,644) | 1.51x | 3.18 | 35.0 |
| small-32 | Holdfast, default copies | 861,602 calls/s (799,829 to 902,759) | 1.44x | 2.85 | 36.8 |
| small-32 | Holdfast, 3 copies, leased reads | 1,111,577 calls/s (1,018,726 to 1,143,038) | 1.85x | 3.21 | 28.5 |
| small-1 | Valkey, 3 copies | 158,867 calls/s (143,642 to 184,368) | 1.00x | 1.06 | 117.2 |
| small-1 | Previous release, 3 copies | 159,778 calls/s (109,238 to 233,201) | 1.01x | 1.67 | 185.6 |
| small-1 | Holdfast, 3 copies | 193,568 calls/s (153,051 to 222,251) | 1.22x | 0.69 | 162.0 |
| small-1 | Holdfast, default copies | 180,087 calls/s (65,102 to 182,216) | 1.13x | 0.46 | 175.6 |
| small-1 | Holdfast, 3 copies, leased reads | 345,410 calls/s (184,007 to 352,329) | 2.17x | 0.42 | 91.8 |

In the two quieter rounds, Holdfast was 4 to 6% slower than the previous release in both cases.

### 64 clients

| Case | System | Median (worst to best) | To Valkey | p99, ms | CPU-µs a call |
|---|---|---|---|---|---|
| small-32 | Valkey, 3 copies | 777,965 calls/s (766,812 to 926,762) | 1.00x | 3.67 | 24.9 |
| small-32 | Previous release, 3 copies | 591,342 calls/s (449,369 to 596,710) | 0.76x | 10.22 | 51.1 |
| small-32 | Holdfast, 3 copies | 690,242 calls/s (532,871 to 772,765) | 0.89x | 10.36 | 46.0 |
| small-32 | Holdfast, default copies | 676,211 calls/s (578,268 to 721,650) | 0.87x | 9.70 | 47.0 |
| small-32 | Holdfast, 3 copies, leased reads | 829,217 calls/s (768,133 to 909,414) | 1.07x | 11.93 | 38.2 |
| small-1 | Valkey, 3 copies | 163,045 calls/s (142,830 to 201,961) | 1.00x | 3.44 | 142.4 |
| small-1 | Previous release, 3 copies | 196,394 calls/s (185,654 to 215,427) | 1.20x | 1.03 | 162.0 |
| small-1 | Holdfast, 3 copies | 184,542 calls/s (176,100 to 197,986) | 1.13x | 1.06 | 171.7 |
| small-1 | Holdfast, default copies | 150,508 calls/s (136,439 to 178,998) | 0.92x | 1.29 | 211.7 |
| small-1 | Holdfast, 3 copies, leased reads | 290,506 calls/s (159,597 to 335,671) | 1.78x | 0.98 | 108.8 |
| get-64k | Valkey, 3 copies | 20.3 GB/s (18.7 to 20.4) | 1.00x | 7.08 | 82.5 |
| get-64k | Previous release, 3 copies | 11.9 GB/s (9.7 to 12.7) | 0.59x | 16.25 | 163.2 |
| get-64k | Holdfast, 3 copies | 17.7 GB/s (15.9 to 19.6) | 0.87x | 14.03 | 117.4 |
| get-64k | Holdfast, default copies | 19.3 GB/s (17.0 to 21.2) | 0.95x | 7.86 | 107.3 |
| get-64k | Plain TCP streams | 27.1 GB/s (24.7 to 30.0) | 1.33x |  |  |
| get-1m | Valkey, 3 copies | 20.8 GB/s (18.1 to 21.6) | 1.00x | 25.69 | 1242.9 |
| get-1m | Previous release, 3 copies | 14.0 GB/s (12.9 to 15.3) | 0.68x | 62.39 | 2061.0 |
| get-1m | Holdfast, 3 copies | 26.0 GB/s (20.9 to 31.2) | 1.25x | 29.88 | 1208.7 |
| get-1m | Holdfast, default copies | 25.1 GB/s (24.9 to 33.8) | 1.21x | 27.26 | 1235.3 |
| get-1m | Plain TCP streams | 22.0 GB/s (19.5 to 23.3) | 1.06x |  |  |
| get-8m | Valkey, 3 copies | 14.6 GB/s (13.6 to 14.8) | 1.00x | 142.61 | 12406.3 |
| get-8m | Previous release, 3 copies | 13.6 GB/s (13.5 to 15.0) | 0.93x | 199.23 | 16131.9 |
| get-8m | Holdfast, 3 copies | 21.6 GB/s (20.9 to 23.3) | 1.48x | 119.54 | 10968.2 |
| get-8m | Holdfast, default copies | 22.6 GB/s (20.6 to 23.8) | 1.55x | 112.20 | 10504.5 |
| get-8m | Plain TCP streams | 15.8 GB/s (14.5 to 16.4) | 1.08x |  |  |
| put-64k | Valkey, 3 copies | 3.8 GB/s (3.5 to 3.8) | 1.00x | 95.42 | 505.8 |
| put-64k | Previous release, 3 copies | 4.3 GB/s (4.1 to 4.5) | 1.13x | 45.61 | 448.8 |
| put-64k | Holdfast, 3 copies | 5.9 GB/s (5.8 to 6.6) | 1.57x | 41.42 | 346.4 |
| put-64k | Holdfast, default copies | 4.5 GB/s (4.5 to 5.0) | 1.20x | 41.94 | 439.2 |
| put-1m | Valkey, 3 copies | 3.4 GB/s (3.4 to 3.7) | 1.00x | 301.99 | 7086.9 |
| put-1m | Previous release, 3 copies | 4.7 GB/s (4.5 to 4.9) | 1.39x | 134.22 | 5428.5 |
| put-1m | Holdfast, 3 copies | 7.2 GB/s (6.7 to 7.8) | 2.11x | 128.97 | 3856.9 |
| put-1m | Holdfast, default copies | 5.4 GB/s (5.4 to 5.7) | 1.59x | 132.12 | 4916.0 |
| put-8m | Valkey, 3 copies | 1.8 GB/s (1.6 to 1.9) | 1.00x | 964.69 | 88483.1 |
| put-8m | Previous release, 3 copies | 4.3 GB/s (3.9 to 4.5) | 2.44x | 532.68 | 43016.1 |
| put-8m | Holdfast, 3 copies | 6.6 GB/s (5.7 to 6.7) | 3.77x | 553.65 | 28834.4 |
| put-8m | Holdfast, default copies | 5.3 GB/s (4.8 to 5.4) | 3.04x | 553.65 | 37103.5 |

### 256 clients

From `bench/compare.py --seconds 2 --clients 256 --cases step --out build/compare-256`.

| Case | System | Median (worst to best) | To Valkey | p99, ms | CPU-µs a call |
|---|---|---|---|---|---|
| step | Valkey, 3 copies | 38,131 calls/s (37,937 to 42,163) | 1.00x | 97.52 | 429.1 |
| step | Holdfast, 3 copies | 51,160 calls/s (50,347 to 61,183) | 1.34x | 33.03 | 501.8 |
| step | Holdfast, default copies | 50,946 calls/s (47,602 to 51,807) | 1.34x | 35.65 | 530.7 |

## Each call

`holdfast bench --ranks 32 --mode calls --seconds 0.5`: 4 copies, 128-byte values, a million keys. In the
first five rows all ranks call at once, one call at a time each. Each cell has the median run, then the worst.

| Call | Calls/s | Median, µs | p99, µs |
|---|---|---|---|
| `get_into` | 151,000 (149,000) | 184 (197) | 549 (590) |
| `put_if` | 129,000 (109,000) | 225 (274) | 655 (688) |
| `put`, then `erase` | 63,000 (62,000) pairs | 451 (492) | 1,360 (2,064) |
| `add`, all to one counter | 46,000 (38,000) | 680 (786) | 1,507 (1,622) |
| `wait`, from one rank's put until each other rank has it | | 1,212 (1,343) | 2,081 (2,392) |

| Call, by one rank | Seconds for the million keys | For 10 million with 32-byte values |
|---|---|---|
| `snapshot`, to the local disk | 0.11 (0.13) | 0.53 (0.55) |
| `scan` | 0.16 (0.17) | 1.0 (1.4) |
| `erase_prefix` | 0.23 (0.24); the previous release 2.6 (2.9) | 1.6 (1.7); the target is 2 |

## Tidewater's loads

The p99 of small calls in each run, in ms, at 4 copies. Each command follows `holdfast bench`; `$JOB` is `--ranks 32 --value-size 32`.

| Load | Goal | p99 | Previous release | Command |
|---|---|---|---|---|
| 47 calls a second from each rank | | 1.07, 1.03, 1.01 | 0.87, 0.91, 0.83 | `$JOB --keys 100000 --mode open --seconds 2` |
| The same, and an 8 MiB block a second | Twice the row above | 2.05, 1.98, 2.02 | 3.0, 3.3, 3.5 | `$JOB --keys 100000 --mode open --blocks 1 --seconds 3` |
| 600,000 gets and 150,000 puts a second | 5 | 4.0, **19**, 2.5 | 3.8, **14**, 2.7 | `$JOB --mode open --rate 23438 --seconds 2` |

Two more were measured on the way to this version:

- Just after each rank has erased 1 GiB of blocks, the p99 is [1.3 to **2.7** times calm](fast-blocks.md). The goal is twice.
- At 47 calls a second a rank, with two hops and 5 copies, a call costs [**10.9** packets](chain.md#what-it-gains), against 15.7 in the previous release. The goal is 10.

These have not been measured again. The [journal](measurements.md#tidewaters-load) has the previous release's results, which missed the last goal.

| Load | Goal | Command |
|---|---|---|
| 40 million entries | 21 bytes over key and value for each copy | `$JOB --keys 40000000 --gets 0 --skew 0 --seconds 8` |
| 1 MB blocks | 5% over their size | `--ranks 32 --mode calls --value-size 1000000` |
| A computing rank with 47 calls a second | 1% slower | `$JOB --keys 100000 --mode compute --pin` |

## Where the time goes

- **Small calls pay for each message**, and two thirds of their time is the kernel's. Valkey's best set-up has so few shards that many calls share a packet. In Holdfast every rank is a
  shard, so 32 calls go to nearly 32 ranks, and a get also waits for its holders to confirm it. Valkey's gets confirm nothing, and can be
  stale after a failover. The journal has [the profiles and the limits](small-calls.md#the-limit).
- **A busy host hurts Holdfast more.** A confirmed call needs three or more ranks to run, one after another, so a core that is taken away
  for a moment holds up many calls.
- **Blocks pay for each copy of their bytes.** Three copies mean three transfers in both systems. A get adds a checksum and a confirmation
  to what a plain stream does, but is [sent without a copy](fast-blocks.md).

## Getting the most

- Keep many calls in flight, with `get_many`, `put_many` or a queue: they cost a fifth to a quarter of the CPU time of
  calls made one at a time.
- Run one rank a core.
- A job of a few hundred ranks with bursts or hot keys may be faster with `HOLDFAST_LINKS=128`; see
  [the measurements](hops-or-direct.md).

## Start-up and idle ranks

`build/bin/startup_bench 1000` releases 1,000 processes at once on loopback, each with `ulimit -n 1024`, and lets them
idle for 5 s. Each figure is the worst of three runs. The goal for an idle rank is 0.1% of a core and 10 MB. **The busiest rank misses the first.**

| | Slowest `open` | Slowest `close` | Idle share of a core, median and most | Private memory, median | Descriptors, most |
|---|---|---|---|---|---|
| This version | 0.29 s | 0.43 s | 0.08%, 0.14% | 0.9 MB | 108 |
| Previous release | 0.21 s | 0.14 s | 0.07%, 0.21% | 0.7 MB | 45 |

## Snapshot and restore

Once each, with all ranks on three cores of a busy VM. Saved by 6 ranks and restored into 8, with 4 copies, on a local disk.

| Data | Snapshot | `open` with restore |
|---|---|---|
| 4 million keys of 128-byte values (611 MB of files) | 1.3 s | 6.4 s |
| 1,024 values of 1 MiB | 2.1 s | 2.8 s |

```sh
holdfast run --nodes 6 -- build/bin/snapshot_bench /tmp/saved 4000000 128
HOLDFAST_RESTORE=/tmp/saved holdfast run --nodes 8 -- build/bin/snapshot_bench /tmp/saved 4000000 128
```

## Slices

Bytes on the wire for a rank's call, from `unshare -rn bench/slices.py`. A guest's cross twice.

| Call | `in` or `stat` | One element | A tile or column of 8 KB | A column of 240 B in 63 MB |
|---|---|---|---|---|
| Bytes | 550 to 700 | 600 | 8,600 to 10,100 | 6,200 |

A cycle in which analysts read regions of 16 members takes 50 to 80% as long with slices as with a key for each region.
The whole value or chunk travels if over three quarters of it is wanted, or while one range has 32 MiB of large slices on their way.

## What a language costs

Median microseconds a call, from `python3 bench/languages/costs.py --rounds 5`, on 3 cores of a busy 32-core machine. One rank has no network, so its
rows show the binding itself. The others are good to about 20%: C and C++ run the same code. Plain values and arrays use the same six keys.

| Ranks | Value | Call | C++ | C | Fortran | Python |
|---|---|---|---|---|---|---|
| 1 | 200 B | `put` | 2.9 | 2.9 | 3.0 | 3.9 |
| 1 | 200 B | `get` | 2.3 | 2.3 | 2.4 | 3.5 |
| 1 | 200 B | `put_array` | 5.5 | 5.6 | 5.9 | 9.3 |
| 1 | 200 B | `get_array` | 3.8 | 3.8 | 4.3 | 8.4 |
| 6 | | `barrier` | 752 | 852 | 873 | 726 |
| 6 | 200 B | `put` | 151 | 150 | 178 | 174 |
| 6 | 200 B | `get_into` | 145 | 161 | 179 | 144 |
| 6 | 200 B | `get` | 136 | 153 | 162 | 143 |
| 6 | 200 B | `put_array` | 194 | 187 | 224 | 205 |
| 6 | 200 B | `get_array` | 156 | 146 | 162 | 147 |
| 6 | 200 B | Checkpoint `put` | 974 | 900 | 989 | 898 |
| 6 | 200 B | Checkpoint `get` | 263 | 242 | 277 | 287 |
| 6 | | `latest` | 93 | 86 | 94 | 88 |
| 6 | | `put_if` | 171 | 160 | 176 | 171 |
| 6 | | `add` | 139 | 142 | 133 | 136 |
| 6 | | A claim | 175 | 178 | 187 | 172 |
| 6 | | A claim and its `finish` | 321 | 329 | 362 | 326 |
| 6 | 100 KB | `put` | 373 | 420 | 348 | 331 |
| 6 | 100 KB | `get_into` | 206 | 280 | 221 | 203 |
| 6 | 100 KB | `put_array` | 416 | 371 | 425 | 355 |
| 6 | 100 KB | `get_array` | 250 | 194 | 194 | 182 |
| 6 | 100 KB | Checkpoint `put` | 1,240 | 1,280 | 1,030 | 1,100 |
| 6 | 100 KB | Checkpoint `get` | 331 | 344 | 308 | 247 |
| 6 | 3 MB | `put` | 5,480 | 5,300 | 5,350 | 4,910 |
| 6 | 3 MB | `get_into` | 1,580 | 1,260 | 1,470 | 1,230 |
| 6 | 3 MB | `put_array` | 5,180 | 4,910 | 5,310 | 5,300 |
| 6 | 3 MB | `get_array` | 1,410 | 1,230 | 1,550 | 1,770 |
| 6 | 3 MB | Checkpoint `put` | 5,480 | 5,400 | 5,630 | 5,760 |
| 6 | 3 MB | Checkpoint `get` | 1,390 | 1,520 | 1,470 | 1,610 |
| 6 | 40 MB | `put` | 63,900 | 66,200 | 68,600 | 78,000 |
| 6 | 40 MB | `get_into` | 16,800 | 16,700 | 16,000 | 17,100 |
| 6 | 40 MB | `get` | 11,800 | 11,000 | 21,700 | 14,700 |
| 6 | 40 MB | `put_array` | 44,700 | 50,800 | 51,600 | 49,000 |
| 6 | 40 MB | `get_array` | 16,300 | 14,700 | 15,700 | 18,300 |
| 6 | 40 MB | Checkpoint `put` | 46,800 | 45,800 | 52,000 | 48,700 |
| 6 | 40 MB | Checkpoint `get` | 14,400 | 18,100 | 15,100 | 16,500 |

- From 100 KB on, arrays move at 90% or more of the speed of plain values, on average over the languages. The smallest reach 80% for a put.
- A checkpoint's `put` is seven calls in series, whatever its size.
- The ledger has 40 million tasks. With only a few tasks a rank, a claim takes about nine round trips.
- Fortran's `get` copies the value into a new string; `get_into` does not.
- From `open_snapshot`, a get of a small value takes 11 µs in Python, with the files in the page cache.
