# Weak machines

## The problem

Runs on shared virtual machines [failed at the few whose hosts took over half of their time](where-the-time-goes.md#why-d-and-e-failed). That page proposes five changes, and some records for the harness.
This one says what came of the records and of changes 2, 3 and 4. None has run on real machines.

**Only the records are kept.** The three changes were built and timed, and none gained more than the runs differ.

| | What was built | Tested |
|---|---|---|
| The records | See below | In a build that also had changes 2 and 3: `Report.*`, `TimeSpent.*` and `Faults.*` pass, with three new tests. Those read new fields, so they do not compile without the change. Not run: a job on several machines, a real try over 1.9 s in a test, the other tests, and the lint |
| 2: the end that is far less late codes or gathers a block | A request carries its origin's `Lateness::when_busy`, and `Coding::suits` applies `is_far_later` both ways | Dropped |
| 3: a wider margin | Delays that keep coming may end calls at 0.5 s, and a rank that returns from suspension keeps that margin | Dropped |
| 4: no wait for keepers known to be late | `ScatterOrder` names the keepers that the range's last stripe left out | Dropped |

## The records

The verdict reads none of them. [The harness's manual](../docs/contributing/chaos.md) says how they are shown.

| Record | Limit |
|---|---|
| Views after the load | Until the observer has done its own part of the audit. Views say nothing of fragments |
| Each try over 1.9 s during the load: rank, kind, key, and both machines' stolen time and speed | The longest 1,000. The primary named is the one at launch |
| The longest puts in storing and filling, likewise | The longest 20. A put that never returns is missing |
| Each machine's stolen time and speed in the 3 s before its suspensions | Speed is that of a fixed sum over the mean of all machines. A machine that is stopped has no reading |

The timeline's file has new fields, so the records of earlier runs need the build that wrote them.

## The first comparison

One build had a switch for each variant, and they ran side by side on 32 virtual cores. With the switches off it differed from the code before only by a field in two messages.

### Changes 2 and 4, simulated

`holdfast sim noise --nodes 50 --nodes-per-domain 5 --copies 0 --block-megabytes 30 --check-one-in 16`, with:

- A: `--slow-nodes 2 --slowdown 6 --burst-blocks 16 --calls 1 --processor-slowdown 24 --seconds 20`
- B: `--slow-nodes 2 --slowdown 6 --burst-blocks 8 --seconds 8`
- C: `--burst-blocks 8 --calls 1 --processor-slowdown 24 --seconds 2`

Puts of sound callers, with seeds 1 and 2. No variant rewrote a block.

| | A: longest, s | A: median, ms | B: longest, s | B: median, ms | C: median, ms |
|---|---|---|---|---|---|
| As before | 2.99, 3.23 | 75, 77 | 2.73, 2.74 | 63, 68 | 126 |
| 2, by `when_busy` | 3.08, 3.24 | 73, 80 | 2.68, 2.70 | 63, 68 | 128 |
| 2, by `usual` | 3.08, 3.37 | 77, 79 | 2.66, 2.75 | 65, 70 | 127 |
| 2, only from primary to caller | 2.96, 3.16 | 75, 78 | 2.68, 2.74 | 63, 68 | 128 |
| Callers always code | **Broke off, twice** | | 2.79, 2.77 | 78, 84 | 176 |
| 4: no wait for the keepers that the range's last stripe left out | 3.02, 3.07 | 73, 79 | 2.73, 2.66 | 65, 69 | 126 |
| 4, and for one more | **Broke off**, 3.34 | 80 | 2.77, 2.66 | 64, 69 | 126 |

**Nothing gains here, and the scene was the wrong one.** Nodes at a sixth of the speed are suspended, all 16 ranks in each run, and so stop being primaries. The real weak machines were not.
The rule of change 2 applied at most 55 times in 5,500 puts.

Three runs of A broke off with a violation, whose text was not kept. One was repeated in the second comparison: a put was 0.34 s overdue.

### Changes 2 and 4, on real processes

`burst-mixed`, whose ranks all share two cores, so that no end is weak. It can only show a loss. The first runs had a busy machine beside them, and the second a quieter one.

| | Burst, s | Longest put, s | Small calls that failed |
|---|---|---|---|
| As before | 36.9, 24.2 | 32.5, 18.8 | 783, 42 |
| 2, by `when_busy` | 33.6, 23.8 | 30.5, 21.8 | 434, 65 |
| 2, by `usual` | 31.1, 25.3 | 26.0, 20.4 | 388, 79 |
| 4 | 32.9, 23.2 | 26.8, 17.0 | 380, 38 |

The differences are smaller than those between two runs of one variant.

### Change 3, on real processes

`holdfast chaos --nodes 8 --ranks-per-node 4 --nodes-per-domain 1 --rate 47 --seconds 22 --loopback`, at `nice -n 19` on one core. After 6 s, two loops run there for 16 s. The slowest call, in seconds:

| | Seeds 1 to 4, on a busy machine | 5 and 6, on a quieter one |
|---|---|---|
| As before | 7.09, 6.97, 1.65, 6.48 | 2.17, 1.96 |
| Any delay may end calls at 0.5 s | 6.23, 3.11, 3.52, 6.90 | 1.80, 1.84 |
| Only delays that keep coming may | 3.89, 4.28, 5.56, 1.79 | 1.96, 1.81 |

Four of the first twelve runs had under 100 errors, and the others over 40,000. So the machine's other load decided them, and not the variant.

## The second comparison

### Change 3

The same scene on a quiet machine, with seeds 1 to 10, and the last variant.

| | The slowest call of each run, s | Median | Runs over 2 s |
|---|---|---|---|
| As before | 1.79, 1.80, 1.82, 1.87, 1.90, 1.92, 1.92, 2.00, 2.23, 3.16 | 1.91 | 2, and one at the bound |
| Change 3 | 1.74, 1.89, 1.90, 1.93, 1.96, 2.01, 2.01, 2.13, 2.22, 2.24 | 1.99 | 5 |

So the two quiet runs above were chance. The slowest calls probably come as the loops begin, before any margin has grown (*inferred*).

### Changes 2 and 4, simulated, with less weak nodes

As above, with `--slow-nodes 2 --burst-blocks 8 --calls 1 --seconds 25`. Change 3 was on in all of these. The longest put of a sound caller, in seconds, with seeds 1 and 2:

| `--slowdown`; `--processor-slowdown` | Neither | Change 2 | Change 4 |
|---|---|---|---|
| 3; 24 | 2.82, 2.69 | 2.65, 2.76 | 2.91, 2.93 |
| 2; 100 | 8.36, 9.51 | 8.83, 7.97 | 8.36, 8.15 |
| 3; 100. The seconds by which a call was **overdue** | 0.09, 0.07 | 0.19, 0.40 | 0.10, 0.19 |
| 2.5; 280. The same | 0.27, 0.10 | 0.27, 0.87 | 0.27, 0.10 |

- The median put moved by at most 4%, and no block was rewritten. The rule of change 2 applied to at most 143 of 2,800 blocks.
- **Even nodes at half the speed were suspended,** with 16 suspensions in each run that ended. Real weak machines mostly were not. So no scene here has the real queue at a weak primary, and changes 2 and 4 are unproven, not refuted.
- **All twelve runs of the last two rows broke the simulator's check of deadlines,** on a put or a get. Change 2 made the first overdue call later in three of four, perhaps as a rank then codes more. The cause was not traced, and these scenes were not run without change 3.

## What is left, in order

1. Build the records alone, and run all tests of the harness, `Machines.*` among them, and the lint.
2. Run `--slowdown 3 --processor-slowdown 100` on today's code, and trace the overdue call. It takes under 20 s, and may be the first simulation of how the real runs broke promise 4.
3. Find why the simulator suspends nodes at half the speed, which count as healthy, while real machines that lose half of their time stay in. Then make a scene in which they stay.
4. Change 1, which counts stolen time as starvation. It changes the verdict, so it needs a second reader.
5. Change 5, the profile-guided build.
6. Record each rank's lateness on real machines. Change 2 needs a weak machine's to be four times a sound one's, and nothing shows that yet.
7. Time changes 2 and 4 again, in the scene of step 3.
