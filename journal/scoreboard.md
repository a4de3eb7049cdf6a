# The scoreboard

## The problem

The tests could not judge a design. A review switched 16 rules of pacing off, and 73 of 85 tests still passed. The figures that
showed the collapses and storms came from three sets of private scripts, each with its own job, load and checker. `bench/` had three more
for the same questions. Nobody could run one command on two builds and see what a change gained and what it cost elsewhere.

[The manual's page](../docs/contributing/scoreboard.md) says how to run it, and what each figure means.

## Choices

**What it stands on.** There were three candidates.

| | Has | Lacks |
|---|---|---|
| `bench/overload` | A round trip between nodes; Valkey | A key has one value, so it cannot see a stale answer |
| `stressed` of the cases | An open loop; a check of each answer as it arrives | It keeps only sums and maxima for each 0.25 s, so no p99. No conditional puts, and no way to leave out a frozen caller |
| `recorded`, which the new cases of noise need anyway | Every call, so any figure can be worked out afterwards; the strictest checker; guests | An open loop, and a watch for suspensions |

`recorded` got those two, and lost its checkpoints, which nothing used. The cases that stand on `stressed` stay there, as moving them would change their loads.

**Suspensions are watched, and not read from the log.** The prototype matched the log's sentences, so a change of wording would have scored zero.
Three ranks now poll `holdfast_down_ranks` every 20 ms. For the same reason a missing counter of repair fails the run.

**The yardstick is one Python process on each node.** The prototype was a C++ program for each rank, with a skeleton of a new design in it.
On links of 100 Mbit/s it carried 84 to 86 MB/s, and this one carries the same. On full processors it is the faster, as it has fewer processes.
No target is set against TCP there.

**Processor time comes from the processes' own clocks,** and not from the cores', which count other programs too. Run one after the other on the same cores,
`cost` gave 3.55, 2.52 and 0.82 core-seconds a GB for put, overwrite and get, and the prototype 3.66, 2.88 and 1.09.
The targets of 3 and 1 were set on a day when the prototype gave 5.1 and 1.8. So also judge these two by their ratio to the old build.

**Codings are counted only in the simulator.** A rank counts them, but no public call gives its counters. `scatter_by_origin` and `scatter_by_primary` would not do:
they count tries, and a try may resume a block that is already coded. One simulated burst had 2,266 of those and 614 codings, for 409 blocks.

**A missed target does not fail the command.** Most are missed today, and times depend on the machine. A wrong answer does fail it.

**What it replaces.** `bursts.py`, `coding.py` and `stragglers.py` are gone. With them went bursts of batches and arrays, the comparison of a caller's scatter with a primary's,
and a distant node on real processes, which `sim.Kinds/Stragglers` still covers. `faults.py` stays, as the manual's table of faults comes from it.
`bench/overload`, `flat_overload.py` and `bad_links.py` stay too, as no scene covers their floods of small calls or their broken links.

## What went wrong

- Memory came out as 1.73 times the data, where the manual has 1.61. The difference was the load's own buffer of 8 MiB, which the heap kept. It is now mapped apart.
- The first `sim-burst-busy` had the cores of the other simulated scenes, and coded each block exactly once, so it could not have shown a gain.
  With processors 200 times slower than a server's it coded 1.1 times, and with 280 times 1.5. The latter is about what 240 ranks get of two cores.
- `sim noise` ended with the seed search's audit, which reads all keys at once and tries each once. With every block in the history, that overloaded the weak
  machines and reported a violation. Batches were not enough for one seed of three. Each read is now repeated for up to 30 s, which is the promise.
- The first test of the shared core compared p99 under two loads, and failed: 12 ms against 8.7 is no clear sign. It now offers more than one core can serve.
  With a core for each rank it fails, as a node is then 227% busy.

## Figures of release 0.6.0

Real scenes ran on 3d83c52e, and simulated ones on its protocol with the new measures. Each cell is the median, with the worst in brackets if that differs. Bold figures miss their target.
No run gave a wrong answer.

**The four cores were shared.** Compilers and simulations ran on them at a lower priority, some tests at the same, and three or four scenes of the group `repair` side by side.
Trust the counts more than the times, and run the old build beside the new one instead of comparing with this page.

### Blocks

| Scene | Runs | Burst, s | MB/s; TCP | Time over TCP | Small p99, ms | Small failed | Longest call, s | Block stall, ms | Views; healthy suspensions |
|---|---|---|---|---|---|---|---|---|---|
| `burst-busy` | 3 | **17.1 (18.7)** | 85 (77.5); 479 (449) | 5.61 (7.81) | 1,231 (1,334) | **141 (271)** | 1.59 (1.61) | 16,712 (17,557) | 0; 0 |
| `burst-links` | 3 | 10.7 (13.9) | 56.4 (43.4); 85 (83.5) | **1.51 (1.96)** | 114 (124) | 0 | 1.58 (1.65) | 9,141 (9,249) | 0; 0 |
| `burst-guests` | 3 | 10.2 (13) | 59 (46.4); 86 (84) | 1.42 (1.86) | 87.2 (88.4) | 0 | 1.35 (1.65) | 1,356 (2,880) | 0; 0 |
| `burst-copies` | 3 | 7.84 (8.07) | 25.7 (24.9); 28.3 | 1.1 (1.14) | 135 (144) | 0 | 1.78 (1.79) | 7,777 (8,047) | 0; 0 |
| `burst-weak-node` | 3 | 4.21 (4.33) | 43.8 (42.6); 82.6 (82.5) | 1.88 (1.99) | 182 (188) | 0 | 1.51 (1.57) | 4,166 (4,305) | 6; 0 |
| `burst-small-blocks` | 3 | 3.9 (4.02) | 135 (130); 203 (200) | 1.56 (1.61) | 120 (129) | 0 | 0.472 (0.549) | 809 (898) | 0; 0 |

| Scene | Runs | MB/s; TCP | Over TCP | Sent over stored | Small p99, ms | Small failed | Longest call, s | Views; healthy suspensions |
|---|---|---|---|---|---|---|---|---|
| `flood-48` | 3 | 33.3 (26.2); 84.8 | **0.389 (0.309)** | 2.88 (3.48) | 113 (146) | 0 | 1.62 (1.63) | 0; 0 |
| `flood-192` | 3 | 12.8 (11.3); 84.8 (83.2) | **0.154 (0.132)** | 8.12 (8.68) | 342 (371) | 0 | 1.78 (1.79) | 0; 0 |
| `flood-768` | 3 | 1.67 (1.23); 84.1 (83.4) | **0.02 (0.015)** | 42.8 (45) | 1,516 (2,098) | 90 (237) | **2.58 (4.2)** | 0; 0 |

| Scene | Runs | Core-seconds a GB: put | Overwrite | Get | Memory over data |
|---|---|---|---|---|---|
| `cost` | 3 | **3.93 (3.96)** | 2.77 (3.03) | **1.06 (1.27)** | 1.61 |
| `cost-copies` | 3 | 5.65 (6.27) | 3.89 (4) | 0.896 (0.944) | 4.01 |

### Repair

| Scene | Runs | Extra, MB | Repair, MB | Small p99, ms | Stall, ms: small; block | Quiet after, s | Views; healthy suspensions |
|---|---|---|---|---|---|---|---|
| `freezes-48` | 3 | **4,348 (13,344)** | **1,859 (4,346)** | 251 (286) | 875 (950); 1,778 (2,764) | 30.1 (68.8) | 196 (283); 48 (57) |
| `stutter` | 3 | 540 (610) | 56.2 (68.1) | 25.1 (42.3) | 190 (193); 202 (232) | 6.01 (6.02) | 7 (8); 0 |
| `slow-node` | 3 | 576 (629) | 59.6 (74.8) | 27.5 (52.7) | 142 (155); 158 (397) | 6.01 (6.02) | 8 (9); 0 |
| `slow-link` | 3 | 196 (211) | 55.1 (64.9) | 99.2 (127) | 314 (341); 817 (908) | 6.01 (8) | 6; 0 |
| `lossy-link` | 3 | 534 (584) | 54 (75.2) | 29.4 (43) | 565 (802); 209 (235) | 6 (6.01) | 6 (8); 0 |
| `flapping-node` | 3 | 909 (1,019) | 96.3 (102) | 23.8 (28.8) | 267 (290); 160 (319) | 20 (22) | 15 (16); 0 |

| Scene | Runs | Sent over lost | With the restart | Repair, MB | Views; healthy suspensions |
|---|---|---|---|---|---|
| `chassis-restart` | 3 | **13.4** | **26.4 (26.5)** | 839 (842) | 15 (17); 0 |
| `sim-five-percent` | 1 | **11.3** |  | 33,465 | 4; 0 |
| `sim-cabinet` | 1 | **13.2** |  | 99,786 | 5; 0 |

| Scene | Runs | Share of blocks lost | Small keys lost | Served in the worst 5 s | Small stall, ms | Longest call, s | Views; healthy suspensions |
|---|---|---|---|---|---|---|---|
| `rolling-loss` | 3 | **0.655 (0.66)** | 0 |  | 371 (380) | 0.332 (0.34) | 19 (22); 0 |
| `chassis-return` | 3 |  |  | **0** | 29,760 (34,523) | 1.8 | 123 (171); 0 |

Scenes that begin with `sim-` are simulated.

### Stalls

| Scene | Runs | Small stall, ms | Block stall | p50; p99 | Failed | Core-µs a call | Repair, MB | Views; healthy suspensions |
|---|---|---|---|---|---|---|---|---|
| `calm` | 3 | 50 (61.2) |  | 0.99 (1.27); 10.9 (14.2) | 0 | 519 | 0 | 0; 0 |
| `killed-node` | 3 | 49.7 (107) |  | 0.738 (1.31); 8.3 (19.9) | 0 | 513 (571) | 0.399 | 5 (6); 0 |
| `silent-node` | 3 | **230 (241)** |  | 1.03 (1.6); 20.3 (39.4) | 0 | 485 (562) | 0 | 1; 0 |
| `freezes` | 3 | **757 (1,001)** |  | 1.23 (1.7); 171 (178) | 0 | 503 (522) | **0.211 (0.351)** | **27 (36)**; **16 (24)** |
| `silent-node-blocks` | 3 | **223 (226)** | 206 (251) | 0.628 (0.643); 9.1 (13.3) | 0 |  | 0 | 1; 0 |
| `freezes-blocks` | 3 | **263 (268)** | 263 (273) | 0.689 (0.699); 150 (178) | 0 |  | **9.21 (9.7)** | **25 (31)**; **10 (14)** |

### Simulated

| Scene | Runs | Small stall, ms | Block stall | p50; p99 | Failed | Own p50; failed | Core-µs a call | Repair, MB | Views; healthy suspensions |
|---|---|---|---|---|---|---|---|---|---|
| `sim-calm` | 3 | 14.7 (14.9) |  | 5.11 (5.18); 10.5 | 0 |  | 984 | 0 | 0; 0 |
| `sim-overload` | 3 | 75 (78.2) |  | 30.4 (30.7); 51.4 (51.9) | 0 |  | 624 (625) | 0 | 0; 0 |
| `sim-killed-node` | 3 | 31.9 (32.9) |  | 5.18; 11 | 0 |  | 1,012 | 0.233 (0.237) | 5; 0 |
| `sim-silent-node` | 3 | 245 (252) |  | 5.18; 11.7 (12.1) | 0 |  | 986 | 0 | 1; 0 |
| `sim-silent-chassis` | 3 | 261 (267) |  | 5.18; 185 (197) | 0 |  | 1,002 (1,003) | 0 | 3; 0 |
| `sim-two-holders` | 3 | 253 |  | 5.11; 11.9 (12.6) | 0 |  | 984 | 0 | 2; 0 |
| `sim-freezes` | 3 | 398 (448) |  | 5.24; 129 (149) | 0 | 5.37 (5.64); 0 | 1,027 (1,037) | **0.759 (1.35)** | **28 (36)**; **48 (80)** |
| `sim-third-speed` | 3 | 126 (132) |  | 6.82; 45.1 (47.7) | 0 | 12.3 (12.5); 0 | 1,669 (1,671) | 0 | 2; 0 |
| `sim-sixth-speed` | 3 | 1,149 (1,185) |  | 6.82; **398 (428)** | 2 | 16.3 (18.4); 165 (220) | 1,689 (1,691) | 0 | 1 (2); 0 |
| `sim-storm` | 3 | 925 (926) |  | 8.26 (8.78); 245 (273) | 0 | 39.3 (41.4); 6,086 (6,235) | 1,743 (1,755) | 2.57 (3.06) | 74 (104); 80 (112) |
| `sim-storm-blocks` | 3 | 976 (1,366) | 1,028 (1,244) | 9.04 (9.96); 262 (440) | 0 | 42.5 (62.9); 6,107 (6,167) | 1,885 (1,901) | 5,872 (6,192) | 100 (132); 88 (112) |
| `sim-silent-node-blocks` | 3 | 248 (257) | 214 (290) | 4.59; 11 | 0 |  | 1,171 | 0 | 1; 0 |
| `sim-silent-chassis-16000` | 1 | **288** |  | 5.24; 176 | 0 | 5.18; 0 | 1,017 | 0 | 2; 0 |

| Scene | Runs | Codings a block | Burst, s | Small p99, ms | Small failed | Block stall, ms | Views; healthy suspensions |
|---|---|---|---|---|---|---|---|
| `sim-burst-busy` | 3 | **1.61 (1.62)** | 38.9 (43.2) | 1,527 (1,544) | 3,142 (3,393) | 34,317 (39,976) | 1; 6 |
| `sim-burst-links` | 3 | **1.54 (1.57)** | 11.9 (12.1) | 124 (127) | 0 | 9,892 (10,791) | 0; 0 |

| Scene | Runs | Seeds of 1,000 with a suspension | With other harm |
|---|---|---|---|
| `sim-overload-seeds` | 3 | 0 | 1 |

A fourth run, of the seeds 500,001 to 501,000, had no suspension and four seeds with other harm. So 1,000 seeds are too few to judge suspensions, of which
[earlier searches](seeds-0.6.0.md) found one in 2,000. The scene does count them: it found that of each of three pairs of seeds with a known one.

### What to know of these figures

- `flood-768` had a call of over 2 s in each run, even less its thread's own wait for a processor: 2.2, 2.6 and 4.2 s. The cores were crowded. It was not traced.
- On these shared cores `calm` itself stalled for 16 to 61 ms. The targets of 60 ms can be judged only on idle cores.
- `freezes-48` varied threefold. Its runs had different seeds, and different programs beside them.
- `chassis-return` left a small key without an answer for up to 35 s, which is past the promised 30 ([bug 2113](bugs/2113-returning-chassis-takes-down-survivors.md)). The scoreboard shows such times, and does not fail for them.
- `sim-silent-chassis-16000` took about 16 minutes of a core and 12 GB.
- `silent-chassis-512` needs 32 cores, and ran only as a miniature. `sim-overload-20000` was not run.
