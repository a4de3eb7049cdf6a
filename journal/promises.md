# The promises, checked from outside

The chaos runs and the simulator share one workload and one checker, which orders writes by the
versions that the store reports. A wrong idea in either would be in both. So
[tests/promises](../tests/promises/README.md) was written apart, by someone who wrote none of the
store, from the requirements, the public header and the manual.

## The run

`tests/promises/run.py --jobs 3` at e6c3b2e, on 32 shared cores at a load of 15 to 48:

| Scenarios | Calls | Processes killed | Pauses | Wrong or lost answers | Longest until every range was usable |
|---|---|---|---|---|---|
| 31 | 760,638 | 292 | 113 | 0 | 2.3 s; in `five_percent`, 0.35 s |

Every scenario kept every promise. The slowest call took 1.92 s, in `extremes`, whose default wait
is made to end then; elsewhere it was 1.61 s. On starved processors the bound of 2 s still breaks (F7, F8).

These are the runs before it. None gave a wrong answer, and each breach was of that bound.

| Commit | Run | Processors | Broken |
|---|---|---|---|
| d39b485 | Eight scenarios, other seeds, 40 runs | Not recorded | No wrong answer; timings not recorded |
| d39b485 | All, in 5.5 minutes | 2 cores | `full_queue` |
| 9debfe3 | All 29, `--jobs 5` | Load 210 | `during_repair`, 2.7 s (F8); `full_queue`, 2.2 s (F7) |
| 1079978 | All 29, `--jobs 3` | Load 14 to 37 | None |
| 1079978 | `last_node` and `always_fits`, then new, seeds 1 to 3 | Load 14 | None |
| f792194 | `full_queue`, `during_repair` and `floods`, seeds 1 to 5, `--jobs 2` | 2 shared cores | **1 of 15**: `full_queue`, a submit of 2.5 s |
| f792194 | `full_queue`, seeds 11 to 26, `--jobs 2` | 2 shared cores | None of 16 |
| with 9641a77 | The same | 2 shared cores | None of 16 |
| f792194 | `full_queue`, seeds 31 to 33, `--jobs 3` | 1 core for 18 ranks | **3 of 3**: 39 calls, of up to 3.6 s |
| with 9641a77 | The same | 1 core for 18 ranks | **3 of 3**: 5 calls, of up to 2.3 s; no submit among them |
| f792194 | All 31, `--seed 2 --jobs 3` | Load 6 to 20 | None |

The library is the same at 1079978 and f792194. "With 9641a77" is f792194 with that patch.

## What is promised, and what shows it

Every check is applied to every scenario. The last column names those that press on it hardest.

| | Promise | Check | Scenarios |
|---|---|---|---|
| 1 | An acknowledged put survives any two nodes, or one domain | `saved`, `audited` | `any_two_nodes` (all 10 pairs of 5), `each_domain`, `largest_domain`, `lopsided`, `stale_survivors` |
| 2 | A get is never stale; each key is linearizable, "not found" included | `linearizable` | `long_pause`, `short_pauses`, `partitions`, `one_way_cuts`, `bad_cables` |
| 3 | Of racing conditional puts, exactly one wins, and hears that it won | `one_winner`, `refusals`, `settles` | All |
| 4 | No call takes over 2 s, and each ends in a named way | `prompt`, `explicit` | `extremes`, `floods`, `full_queue`, `big_bursts` |
| 5 | With 5% of nodes dead, every key is usable within 30 s | `recovers` | `five_percent` (6 of 120) |
| 6 | A node that returns with old data or none gives no wrong answer | `linearizable` | `stale_survivors`, `copies_overtaken`, `during_repair` |
| 7 | Past the promises, keys are unavailable, never "not found" or old | `linearizable` | `too_much` |
| 8 | Five nodes in three domains, three of them outside the largest, carry on by themselves; smaller jobs keep their data | `recovers` | `lopsided`, `tiny_jobs` |
| 9 | A restarted rank rejoins, rank 0 too; a process that it replaced does no harm | `recovers`, `linearizable` | `each_domain`, `two_of_one_rank` |
| 10 | Versions are above 0, rise, even across an erase, and never repeat; `Conflict` carries the current one | `versions`, `linearizable` | All |
| 11 | After `Unavailable`, `Full`, `Conflict` or `Closed`, the write never happens | `refusals`, `linearizable` | `partitions`, `full_memory` |
| 12 | `settle` tells the truth, and in the end does tell | `settles`, `refusals` | `stale_survivors`, `partitions` |
| 13 | `add`, and any write that is resent, happens once | `linearizable` | `short_pauses`, `bad_cables` |
| 14 | Values of up to 64 MiB, under keys of up to 1,024 bytes, come back intact | `intact` | `extremes`, `big_bursts` |
| 15 | `wait` returns only a newer value, wakes, and survives failovers | `wakes`, `versions` | `waits_and_guests` |
| 16 | A scan lists once each key that exists throughout; `erase_prefix` leaves none | `scans`, `linearizable` | All, `floods` |
| 17 | Batches give a result for each key; one that is too large is refused at once | `linearizable`, `explicit` | All, `floods` |
| 18 | A snapshot has every earlier put, starts a job of another size, and keeps versions rising | `linearizable` | `snapshot_and_restore` |
| 19 | `close` serves until all that are up have called it, and then ends | `closes` | `during_close`, `close_while_suspended`, `late_for_close` |
| 20 | `down_ranks` lists the dead | `down_ranks` | `five_percent` |
| 21 | A full store says `Full`, can be repaired, and takes writes after an erase | `recovers` | `full_memory`, `refused_bytes` |
| 22 | Memory is bounded. The check allows the budget plus 384 MiB, a figure of its own | `bounded` | `refused_bytes`, `full_queue` |
| 23 | The library does not abort or write to stdout | `good_guest` | All |
| 24 | Calls are thread-safe; guests and leased reads are as right as the rest | All | `waits_and_guests`, `short_pauses_leased` |
| 25 | Three nodes in two domains are enough for promise 1, given `holdfast recover --dead` | `saved`, `recovers` | `last_node` (all 3 pairs) |
| 26 | Erases, and writes that take no more room, always fit | `explicit`, and the scenario's own | `always_fits` |
| 27 | If ranks were only paused or cut off, however many, everything comes back when they do | `recovers`, `audited` | `partitions`, `short_pauses`, `extremes` |

Promised, but **not checked here**:

- Scale: 16,000 ranks (the largest job has 120), a chassis of 64 nodes (9 nodes of 8 ranks and 12 of
  one here), logarithmic hops, placement by XOR distance, and the cost of repair and retries.
- The odds at 5%, the number of copies, and that a write is on three nodes in two domains when it is
  acknowledged. Only the effect of that rule is checked.
- `recover --reset-lost` and `--accept-old-values`, the other commands, and what `open` logs.
- The limit of 262,144 tickets, and a ticket from another process.
- A paused node whose clock stops, and clocks that run at different rates.
- The C, C++ and Fortran layers; launchers and topology files; the secret; `fork`; a snapshot whose
  asker dies.

## Findings

None was a wrong answer or a lost write. F1, F2, F3, F5 and F7 were first suspected from reading the code.

| | Promise | What happened | Fate |
|---|---|---|---|
| F1 | 1, 5, 21 | A full store lost two of 8 nodes, and 389 keys stayed unavailable for good. The 20% kept for repair was one average range, so every learner refused | Fixed in afea00e: such a copy may overdraw the budget |
| F2 | 22 | Followers kept the staged value of a refused write for 10 to 20 s. Ranks grew by 571 to 891 MiB on a budget of 128 MiB | Fixed in afea00e; the peak is about 200 MiB |
| F3 | 4 | `wait` with its default timeout took 2.003 s | Fixed in afea00e |
| F4 | 12 | A guest whose rank died got a ticket for which `settle` said "ask again" for ever: 1.3 million times in 130 s | 3402e79 makes that answer final. The outcome is still unknowable, as the header now says, and the check excuses guests alone |
| F5 | 4 | Batches of 2^20 calls, which the header allowed, took 3.2 and 4.7 s | Fixed in 3c85286, by a limit of 2^17 |
| F6 | 19 | A live rank whose connections had been reset counted as dead. The job closed without telling it, and its `close` hung to its timeout | Fixed in ea90b0c and c65d8b0 |
| F7 | 4 | With 2^20 queued gets, the rank's other calls took up to 6.6 s | **Reduced, but not closed.** 88f6e5c and 15004ff set a limit of 2^17, and 66c228e gives up at 1.6 s. A submit still took 2.5 s on 2 cores: it had no deadline, and serves the rank's backlog between its slices. Since 9641a77 it refuses what has not started after 1.2 s. With 18 ranks on one core no submit then took 2 s, but other calls took up to 2.3 s |
| F8 | 4 | At a load of 130 on 32 cores, ten batches of 30 MiB took 2.0 to 3.3 s, in 2 of 5 runs, and again at 9debfe3. In 14 more bursts the time followed the wait for a processor; the worst took 2.75 s, with 0.57 s of CPU a rank | **Open, and stated in the guarantees.** The bound holds only for a rank that gets processor time. 66c228e doubles the slack to 0.4 s, and `during_repair` has kept the bound in all 8 runs since, 5 of them on 2 cores; none was at a load of 130. The check has no excuse for it, so it can fail on a starved machine |

## Can the checks fail?

`doctored.py` forges an honest record in 47 ways, and each check must reject its own. It also
compares the search with trying every order, on 2,000 random histories. That caught a real bug: a
shortcut in the search let a write through whose condition was false.

Forged records say nothing about whether the *scenarios* reach a bug. So eight were planted, one at a
time, in a scratch copy of the store at 92782e9:

| Planted bug | Caught in | By |
|---|---|---|
| Reads are not confirmed | `stale_survivors`, `short_pauses` | `linearizable`, `versions` |
| A resent write is not recognised | Both | `linearizable`, `versions` |
| A learner keeps erased keys | Both | `linearizable`, `versions` |
| `put_if` ignores uncommitted writes | Both | `linearizable`, `one_winner` |
| `Unavailable` in place of `Unknown` | `stale_survivors` | `refusals` |
| One follower is enough to commit | `stale_survivors` | `good_guest`; ranks failed before any loss could be read |
| A list may fall below the floor | `stale_survivors` | `recovers` |
| A copied page overwrites a newer write | **None at first**; now `copies_overtaken` | `linearizable`, on 263 and 429 keys in two runs |

The last one taught the most. Hot keys are rewritten before anyone reads the damaged copy, and keys
that are written once cannot be overtaken. It takes keys that are rewritten seldom, and large packets
that are late while small ones are not.

A ninth, at 1079978, charged a rewrite as new memory. `always_fits` caught it, by `recovers`, in
134 s; a first try was cut off at 100 s with no verdict.

## No outside checker

Debian and conda-forge have no linearizability checker, and a list of npm's packages showed none.
Porcupine is a Go module, which was not within reach. The brute-force twin stands in for one.
