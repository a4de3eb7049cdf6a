# Coded blocks, walks and fills, checked from outside

A model that wrote none of this code listed the promises, and checked real processes against them. It added 22 scenarios to [the outside checker](../tests/promises/README.md),
which records every call before it starts and after it returns. **No run lost an acknowledged write within the promises, or gave a wrong, stale or falsely `Lost` answer.**

```sh
tests/promises/run.py 'coded_*' 'walks_*' '*_in_a_fill' --repeat 3
```

One pass takes about six minutes on five cores. Repeat it after any change to the protocol.

## The promises

Jobs had 6 to 28 nodes of 1 to 3 ranks, on five shared cores of a crowded machine. Counts are of the runs that passed. Every check applies to every run.

| Promise | How it was tried | Counts | Result |
|---|---|---|---|
| P1: a put survives two nodes or a domain | A chassis in a burst, then more nodes during the rebuild. Two domains in turn, with puts between them | 143 runs, 649,000 calls, 897 kills, 38,000 blocks read back | Kept |
| P2, P3: linearizable, with one winner | Puts, conditional writes, erases and range reads race on a few blocks and with rewrites, from ranks and guests. Up to half the nodes are paused, cut off or lossy | The same runs | Kept |
| P2 for walks | Holders pause, die, leave or are replaced beside running mates. Readers are cut off with the primary. Paused holders are declared dead, and their keys reset | 28 runs, 2.2 million calls, 923,000 walks, 164 faults while gets walked | Kept |
| P1, P2 during fills | Survivors and new members die, pause or leave as second and third failures | 33 runs, 2.2 million calls, 162 kills | Kept |
| P4: 2 s | Every call without `retry_for` in those runs | The longest took 1.83 s | Kept |
| P5: usable within 30 s | After a fault, one rank writes and reads a small key in every range | The longest took 1.2 s | Kept |
| A refused write never appears, and a write happens once | Blocks that need several tries, buffers overwritten after each call, guests' tickets | 29 runs of older scenarios, 388,000 calls | Kept |
| `status` says what the job survives | That loss comes as soon as it says so | 49 losses, 28 of them while degraded | Kept |
| `Lost` needs proof, and a reset takes only what is lost | Two domains die. Or seven keepers are away, and the operator resets and restarts | 841 lost blocks, as `status` counted; no needed keeper replaced | Kept |
| Leaving, draining and error exits hand data over | Half the nodes at once, and then a promised loss. Leaving down to three nodes | Over 140 ranks | Kept |
| A snapshot is one instant, and the last has every write | Keepers crash, pause or leave meanwhile. A loss follows each restore at once | 12,600 keys restored | Kept |
| No fragment leaks | Most runs end by erasing every key | None was left within 75 s | Kept |
| `plan` gives the code, and enough memory | Its setting holds the data, its overwrites, and the loss of a domain | Blocks of 140 KB to 4 MiB | Kept |
| A full store takes overwrites, and heals | It loses nodes, which restart empty | One run stayed unsafe | Broken, now fixed |
| Cut links are routed around, or one end is suspended | One node is cut off from 3 to 9 keepers | Unreadable in 4 of 4 runs with 7 or more; in none after the fix | Broken, now fixed |
| 64 MiB fits a put's time on a fast link | Calm and busy links of 2 Gbit/s | See below | Fixed for calm links only |
| Arrays, slices, checkpoints, Zarr and the log | [lab_run.py](../tests/science/under_faults/lab_run.py), with coding | 2 runs, 145,000 calls | Kept |

## What was found

| Bug | What went wrong | Status |
|---|---|---|
| [1600](bugs/1600-cut-primary-cannot-gather.md) | A primary that was cut off from many keepers left its blocks unreadable | Fixed |
| [1462](bugs/1462-full-keepers-stay-unsafe.md) | A full store stayed unsafe after its lost domain had restarted | Fixed |
| [1602](bugs/1602-caller-sleeps-through-due-work.md) | A calm coded put took 21 ms a MiB, as its caller slept through work that was due | Fixed |
| [1603](bugs/1603-large-coded-puts-miss-their-deadline.md) | Large coded puts time out on links that carry whole copies in time | Partly fixed; `shaped_blocks` passes |

## The runs that failed

Of 263 runs that ended, 24 failed. The table above leaves out six that passed, whose counts were not kept.

| Runs | Cause |
|---|---|
| 10 | The bugs above |
| 5 | Mistakes in the new scenarios: a clean exit closes and does not leave, and a check took a snapshot's records in the wrong order |
| 4 | Too few gets walked. A small `HOLDFAST_LINKS` leaves no links for walks, and a very busy key takes the hops. The scenarios now use shapes that do walk |
| 3 | Two new scenarios demanded a hand-over or a last snapshot within a minute, on 8 or 10 Mbit/s. Given time, one of each ended whole, in about 80 and 56 s. Those links are now mended after 8 s, so less of each run is spent on slow links |
| 2 | The shell that had started the run ended, and paused ranks got `SIGHUP` |

That snapshot had 72 MB, which its links could have carried in about 10 s. Why it took 56 was not traced.

## Whether the checks can fail

Five faults were put into a throw-away build.

| Fault | Caught by |
|---|---|
| One parity row | `coded_chassis_and_more` |
| A leaver is always told that it may go | `coded_leavers` |
| `status` ignores unsafe blocks | `coded_status_is_true`, in 3 of 4 runs |
| Orphans are not swept | `coded_storm` |
| A walk visits only the primary | **Not** `walks_behind_cuts`, probably as its readers were all waiting for other ranges. `walks_by_the_primary` was written for that, and found 3,245 stale answers |

## The repeat

After the fix of [bug 1464](bugs/1464-filler-acknowledges-unsafe-block.md), one more pass was made, with `refused_blocks` and `last_moments` added. All 35 runs kept every promise,
with 1.2 million calls, 163 kills and 161,000 walks. They are not in the counts above. The simulator had found that bug in one of 15,000 seeds, and these scenarios had missed it.

## The second repeat

The check was made again at 669abf0f, after changes to lone writers, lossy and starved nodes, heartbeats, returns and replaced connections. Its three cores were shared with builds, on a machine with a load average of 37 to 76.
Each scenario ran once, with seed 1, and `lab_run.py` with seeds 1 and 2.

```sh
tests/promises/run.py 'coded_*' 'walks_*' '*_in_a_fill' 'weak_*' 'turns_*' refused_blocks last_moments --jobs 2
PYTHONPATH=build/python python tests/science/under_faults/lab_run.py --seed 1
```

| | Runs that kept every promise | Calls | Faults | Minutes |
|---|---|---|---|---|
| `run.py` | 40 of 40 | 1.5 million, with 202,000 walks | 202 kills and 260 pauses, besides cuts and loss | 11 |
| `lab_run.py` | 2 of 2 | 224,000 | 18, each of two or six nodes | 3 |

The longest call without `retry_for` took 1.90 s, in `last_moments`, whose stalls end just as calls give up. Every range was usable at most 1.08 s after a fault.

## After the last fixes

The same scenarios ran as further fixes came, with `wanted_block` and a few others added. No run lost a write or gave a wrong answer.

| Commit | Seed | Runs that kept every promise | Calls | Kills | Longest call | Usable after |
|---|---|---|---|---|---|---|
| 561bc305 | 2 | 40 of 40 | 1.2 million | 214 | 1.90 s | 2.83 s |
| e5474c00 | 3 | 44 of 44 | 1.2 million | 215 | 1.90 s | 0.64 s |
| 86d8c1dc, stopped for a newer build | 4 | 19 of 19 | 100,000 | 106 | 1.81 s | 0.70 s |
| **c2217eb2** | 1 | **42 of 42** | 1.4 million | 201 | 1.90 s | 0.97 s |
| c2217eb2, `lab_run.py` | 3 | 1 of 1 | 113,000 | 4 | | |

One run outside this table broke promise 5: another model's `coded_bad_links` at e5474c00. That is [bug 1825](bugs/1825-detour-is-cut-too.md), which c2217eb2 has fixed.
A new scenario, `coded_crowded_key`, found stalls of up to 9.5 s behind two slow writers ([bug 1857](bugs/1857-two-slow-nodes-hold-both-places.md)).

## Not checked

Stopped clocks, more than one machine, jobs of over 36 ranks, overload, damaged fragments, and the odds at 5%.
