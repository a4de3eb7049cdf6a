# The promises, checked from outside

The chaos runs and the simulator share one workload and one checker, which orders writes by the
versions that the store reports. A wrong idea in either would be in both. So
[tests/promises](../tests/promises/README.md) was written apart from the store and its authors, from the
requirements, the public header and the manual.

## The latest check: 2a83c01

Since 8790aaa, only a few idle ranks watch a ledger, and a reset skips generations. Someone who wrote none of the store or of this harness
read those changes and ran `run.py --seed 83 --jobs 7` once, on 20 cores, on a build with `-O1`. The machine's load was about 14 at the start and at the end.

**No value was wrong or lost. Promises 1, 2, 3 and 5 were kept. Promise 4 was broken by two calls of a starved rank (F28).**

| Scenarios | Calls | Killed | Pauses | Slowest call | Longest until usable | Broken |
|---|---|---|---|---|---|---|
| 88 | 1,618,622 | 517 | 2,006 | 2.214 s | 4.62 s | `starved_halves`, which was not run again |

Both times are of that scenario, and the slowest call is again of the plain ones without `retry_for`.
`checkpoints_under_fire` and `streaming_queues` were kept, but F26 and F27 are not fixed, and other seeds can show them.
The sixteen earlier reproductions pass. The simulator's seeds 830,001 to 836,000 had no violation.

The reading found no wrong answer:

- A ledger's seats decide only who looks where. A claim and a finish are still conditional puts on the task's page, and a seat says that the ledger is over only if its holder knew so.
  `claim` hands its seats on before it returns, so a seat whose range is down delays a claim whose lease already runs. No scenario aims at that, or has enough ranks for all four rounds.
- A reset adds 1,024 to a range's generation. Whatever compares a generation with that of the reset asks only which is earlier, so the gap does no harm.
  It is a margin and no proof: views that were given up after 1,024 changes of one range would still repeat a version.
  A snapshot's generation must be below 2^23, and a restore carries it on. So about 8,000 resets in a row would give a snapshot that cannot be opened; a reset does not check that.

## The check of 51e69ba to 8790aaa

Since b5b4b07, rounds pass from follower to follower, large values are sent from their own pages, writes are awaited until 1.8 s,
`Lost` needs proof, and the detector brakes returns instead of suspensions. Someone who wrote none of it read those changes, added 15 scenarios,
and ran `run.py --seed N` on a build with `-O1`, on a machine with a load of 30 to 90.

**No value was wrong or lost. Promises 1, 2, 3 and 5 were kept. Promise 4 can still be broken for a call in a queue (F27).**

| Commit | Seed | Cores, `--jobs` | Scenarios | Calls | Killed | Pauses | Slowest call | Longest until usable | Broken |
|---|---|---|---|---|---|---|---|---|---|
| **1b1e293** | 82 | 15, 6 | 87 | 1,609,559 | 523 | 1,998 | 1.999 s | 2.75 s | None; one was void |
| **51e69ba** | 81 | 15, 5 | 87 | 1,618,070 | 518 | 2,039 | 1.966 s | 2.79 s | `checkpoints_under_fire` (F26) |
| 9929e77 | 70 | 3, 3 | 80 | 1,532,902 | 488 | 1,878 | 2.113 s | 2.56 s | `starved_queues` and `crowded_queues`, which shared one core (F22) |

The first two differ by one loop that was rewritten. The slowest call is of those without `retry_for`, and over 1,200 of the pauses are a quota's.
The void scenario is `patience_runs_out`: the shell that had started the run ended, and its four paused ranks got `SIGHUP`. A stopped `sleep` died the same way.
Run again with that seed, it was kept.

`streaming_queues` is the 88th scenario. It was written after these runs, which could not have shown F27. dc41889 has the fix for most of that. There it kept the bound
with 10 of the seeds 82 to 92, and 16 other scenarios of queues, batches and cuts were kept with seed 82. The rest were not run again.
At 8790aaa, which changes how a thread starts under a limit on addresses, only `quick` and four scenarios of memory were run, and kept.

Sixteen earlier reproductions of faults in endings, restarts and recovery pass at b7ee1e5, 51e69ba, dc41889 and 8790aaa. One of them only names three seeds of the simulator, whose schedules have moved.

These were read for schedules that the simulator cannot reach, and no wrong answer was found:

- A chain's last follower answers for all. It vouches only for the chain's own entries, and a follower that lacks any answers by itself.
- A get that is kept over a generation waits for a round of the new one.
- A block is withdrawn only if its last byte never left, and a primary's word that it dropped one is believed only after a single attempt.
- No caller's memory reaches a socket: a put is copied first, and `get_into` copies last. Lent pages are the library's own.
  Under `mlockall` they cannot be given back, so after a late receipt they may be reused while a socket reads them. Only the checksum of 32 bits guards that.

All of it ran on one machine, with at most 120 ranks. [scale.md](scale-0.4.0.md) has the authors' runs on many, where promises 4 and 5 have been broken.

## The check of 802e249

Endings, restarts, detection, the council, repair, flow control and transfers had been rewritten since b7aa303, and `retry_for`,
`Lost`, snapshots of one instant and the ensemble calls were new. Someone who wrote none of it added 19 scenarios and ran
`run.py --jobs 4 --seed N` on 4 cores of a machine with a load of 30 to 70.

| Commit | Seed | Scenarios | Calls | Killed | Pauses | Wrong or lost values | Longest until usable | Broken |
|---|---|---|---|---|---|---|---|---|
| **802e249** | 61 | 73 | 1,394,130 | 478 | 628 | 0 | 3.08 s | `shaped_blocks`; `short_pauses` (F23). Without `retry_for` the slowest call took 1.92 s |
| e434cff | 51 | 73 | 1,452,564 | 478 | 631 | 0 | 4.88 s | None |
| 44f6216 | 41 | 73 | 1,466,719 | 478 | 621 | 0 | 4.93 s | `shaped_blocks` |
| 9bedcdb | 31 | 73 | 1,439,172 | 475 | 638 | 0 | 4.87 s | `shaped_blocks`; `starved_queues` and `crowded_queues` (F22) |
| 1303794 | 11 | 54 | 1,058,968 | 365 | 267 | 0 | 3.92 s | The same two queues; `reset_lost`, as the harness did not know `Lost` |

e434cff, 44f6216 and 9bedcdb have the same protocol, and 802e249 adds two small fixes. So one run in four was clean.
`shaped_blocks` broke only its own demand that some value above 32 MiB gets through its overloaded links. Six runs beside b7aa303
got 11 of 45 such writes through, against 14 of 41. That is too few to tell whether it has become worse. The demand was left as it is.

Outside `run.py`, at e434cff, a C++ program that loads the library with `dlopen` ended in six ways on 6 of 9 ranks, while the other three were paused
for 7.5 s: `dlclose`, `quick_exit`, `exit` from another thread, from a signal handler during `close`, after a `close` that
timed out, and with no memory left under a `new` handler that aborts. No rank went before the three woke, all went within 1.2 s after, and all 5,000 keys were intact.
Sixteen earlier reproductions of faults in endings, restarts and recovery pass at 802e249.

The copy that joins the log late, `start_over`, the cuts of snapshots, the way out, recoveries and `src/recipes` were read for
schedules that the simulator cannot reach. That found F17, and one doubt that stands. A small `put_array` is a plain put, and the manual lets
it be repeated after `Unknown`. If the first try is delayed in the network and its settle is lost, it could land after the repeat and a later array.
`arrays_repeated` pauses hops to provoke that, and has not shown it. It is [now closed](late-writes.md).

## Earlier runs

`tests/promises/run.py` was run once at each of two commits, on 32 shared cores.
The sources of 6ba64a0 are those of cb48326.

| Commit | `--jobs` | Took | Load | Scenarios | Calls | Processes killed | Pauses | Wrong or lost answers | Longest until every range was usable |
|---|---|---|---|---|---|---|---|---|---|
| **ef05a26** | 5 | 152 s | 26 at the start, 56 at the end | 46 | 1,015,315 | 355 | 219 | 0 | 2.56 s; in `five_percent`, 0.29 s |
| 6ba64a0 | 4 | 203 s | 64 to 120 | 46 | 1,008,785 | 353 | 219 | 0 | 2.62 s; in `five_percent`, 0.34 s |

**All 46 scenarios kept every promise, in both runs.** At 923ba93, `crowded_queues` and `starved_queues` had broken
the bound of 2 s (F9), and the margin is still thin.

| Slowest call | ef05a26 | 6ba64a0 |
|---|---|---|
| Of all | 1.97 s, in `starved_queues` | 1.92 s, a wait that is made to end then; next, 1.83 s in `starved_halves` |
| `starved_queues` | 1.97 s | 1.64 s |
| `crowded_queues` | 1.72 s | 1.71 s |

These jobs are too small to press on the pace of views, and none is built to exhaust the budget of dials.
The runs show only that those two changes broke nothing here.

### After calls were admitted at their origin (1cfbcb4)

All 46 scenarios kept every promise, with `--jobs 3` at a load of 20 to 60. That said little about large
values, as the record had three gaps:

- On loopback a value is across before a fault can find it half way. `Cables.shape` now gives each node a rate.
- All values of one process had the same bytes after their label, so a piece of the wrong value would have passed. Each now
  starts at another place in the noise. The largest value was also 15 kB short of 64 MiB.
- "Usable again" was probed with empty values only. That hid F12.

`shaped_blocks`, `refused_blocks` and `leaving_blocks` kept every promise with seeds 1 to 4. In seeds 2 to 4, 668 puts ended
`Unavailable` and 22 were settled as never; none of them was ever read. How many had left their origin was not counted.
`refused_blocks` tries each key once, since a later write would hide one that landed late.

### With flow control (6834fdc)

`run.py --seed 7193 --jobs 3`, confined to 8 cores, at a load of 17 to 46: 53 scenarios, 1,120,267 calls, 370 kills and 266 pauses.
**No answer was wrong, but 4 scenarios broke.** Three of them pass at ebc0968 with that seed.

| Scenario | Load | Seen | Finding |
|---|---|---|---|
| `always_fits` | 22 | One rank's batches all ended `Unavailable`, for the 45 s that were left | F15 |
| `full_memory` | 18 | The same on all four auditing ranks, so 2,268 keys went unread | F15 |
| `starved_queues` | 26 | Three calls of 2.02 to 2.05 s, in a rank whose other thread was submitting 2^17 calls | F16 |
| `wanted_block` | 23 | 1 of 8 ranks read the block, as at ebc0968 | F14 |

The scenarios of F12 and F13 now pass. So do 17 separate reproductions of faults of 0.1.0 in restarts, recovery, memory and sites.

F15 showed only by luck. These jobs are short, and only a full store has so little room that a few hundred puts use it up.
In a copy that took each charge before the move, both scenarios passed, and so did the restore and the 10,000 puts of 20 kB.

### Can the wait for a later view block `recover`?

Since ef05a26, a recovery waits for a later view that a live rank holds. No scenario here is built to reach that wait,
so this comes from reading the code. **It does not block `recover` for good.** The wait ends at the call's deadline, each
attempt starts afresh, and ranks named as dead cannot cause it.

- Every attempt can time out while a live rank keeps announcing a view that cannot be fetched from it. That takes a
  one-way cut, or an unfinished recovery that excluded the rank, whose views are then ignored. Stopping that rank and
  naming it as dead ends the wait, but the error names no rank and only says to run the command again.
- The guard covers only a rank that is heard between the start of the attempt and its first proposal: about 0.5 s,
  and no time if `--reset-lost` is given alone. A rank that is silent for that long is not waited for.

## What is promised, and what shows it

Every check is applied to every scenario. The last column names those that press on it hardest.
Rows 1 to 6 are the requirements; the rest come from the README, the manual and the header.

| | Promise | Check | Scenarios |
|---|---|---|---|
| 1 | An acknowledged put survives any two nodes, or one domain | `saved`, `audited` | `any_two_nodes` (all 10 pairs of 5), `each_domain`, `largest_domain`, `lopsided`, `stale_survivors`, `broken_chains` |
| 2 | A get is never stale; each key is linearizable, "not found" included | `linearizable` | `long_pause` (20 s), `short_pauses`, `partitions`, `one_way_cuts`, `bad_cables`, `overlapping_pauses`, `broken_long_chains`, `exported` |
| 3 | Of racing conditional puts, exactly one wins, and hears that it won | `one_winner`, `refusals`, `settles` | All |
| 4 | No call takes over 2 s, and each ends in a named way | `prompt`, `explicit` | Kept in `extremes`, `floods`, `full_queue`, `starved_bursts` and `congestion`; not always in `crowded_queues` and `starved_queues` (F22), `streaming_queues` (F27) or `starved_halves` (F28). **Broken on overloaded machines at 16,000 ranks** (F11) |
| 5 | With 5% of nodes dead, every key is usable within 30 s | `recovers` | `five_percent` (6 of 120); a quarter of the nodes in `starved_halves` and `congestion`. **Broken on overloaded machines at 16,000 ranks** (F11), and in the authors' later [runs of 8,192](scale.md) |
| 6 | A node that returns with old data or none gives no wrong answer | `linearizable` | `stale_survivors`, `copies_overtaken`, `copies_interrupted`, `during_repair` |
| 7 | Past the promises, keys are unavailable, never "not found" or old | `linearizable` | `too_much`, `reset_lost` |
| 8 | Five nodes in three domains, three of them outside the largest, carry on by themselves; smaller jobs keep their data | `recovers` | `lopsided`, `tiny_jobs` |
| 9 | A restarted rank rejoins, rank 0 too; a process that it replaced does no harm | `recovers`, `linearizable` | `each_domain`, `two_of_one_rank` |
| 10 | Versions are above 0, rise, even across an erase, a reset or a restore, and never repeat; `Conflict` carries the current one | `versions`, `linearizable` | All |
| 11 | After `Unavailable`, `Full`, `Conflict` or `Closed`, the write never happens | `refusals`, `linearizable` | `partitions`, `full_memory`, `starved_bursts`, `refused_blocks`, `last_moments` |
| 12 | `settle` tells the truth, never ends `Unavailable`, and in the end does tell | `settles`, `refusals`, `explicit` | `stale_survivors`, `partitions`, `paused_in_a_flood` |
| 13 | A guest's ticket outlives the rank that its write went through | The same | `guest_tickets`, `paused_guests` |
| 14 | `add`, and any write that is resent, happens once | `linearizable` | `short_pauses`, `bad_cables`, `guest_tickets` |
| 15 | Values of up to 64 MiB, under keys of up to 1,024 bytes, come back intact | `intact` | `extremes`, `big_bursts`, `shaped_blocks` |
| 16 | `wait` returns only a newer value, wakes, and survives failovers | `wakes`, `versions` | `waits_and_guests` |
| 17 | A scan lists once each key that exists throughout; `erase_prefix` leaves none | `scans`, `linearizable` | All, `floods` |
| 18 | Batches give a result for each key; one that is too large is refused at once | `linearizable`, `explicit` | All, `floods` |
| 19 | A snapshot has every earlier put, and starts a job of another size | `linearizable` | `snapshot_and_restore` |
| 20 | A snapshot appears whole or not at all, even if its asker dies | `saved` | `asker_dies` |
| 21 | `open` returns once all keys are loaded, with their versions, though ranks die, pause or restart meanwhile | `linearizable`, `versions` | `restore_under_fire` |
| 22 | Snapshots of 0.1.0 still open | `saved`, `versions` | Once, outside `run.py`: 2,020 keys saved by eb9fe79 were read back intact |
| 23 | `close` serves until all that are up have called it, and then ends | `closes` | `during_close`, `close_while_suspended`, `late_for_close` |
| 24 | `down_ranks` lists the dead, and not their living neighbours for good | `down_ranks`, and the scenario's own | `five_percent`, `neighbours` |
| 25 | A full store says `Full`, can be repaired, and takes writes after an erase | `recovers` | `full_memory`, `refused_bytes` |
| 26 | Erases, and writes that take no more room, always fit | `explicit`, and the scenario's own | `always_fits` |
| 27 | Memory is bounded. The check allows the budget plus 384 MiB, a figure of its own | `bounded` | `refused_bytes`, `full_queue` |
| 28 | The library does not abort or write to stdout | `good_guest` | All |
| 29 | Calls are thread-safe; guests and leased reads are as right as the rest | All | `waits_and_guests`, `short_pauses_leased` |
| 30 | Three nodes in two domains are enough for promise 1, given `recover --dead`, which refuses a node that answers | `saved`, `recovers` | `last_node` (all 3 pairs), `late_words` |
| 31 | `recover --reset-lost` empties the lost ranges and no others; `status` says `safe` and `lost` truly; `locate` names the holders | `saved`, and the scenario's own | `reset_lost` |
| 32 | If ranks were only paused or cut off, however many, everything comes back when they do | `recovers`, `audited` | `partitions`, `short_pauses`, `starved_halves` |
| 33 | `leave` hands over, and a rank can be restarted on a spare node | `saved`, `explicit` | `leaving_blocks`, `shaped_blocks` |
| 34 | With `retry_for` a write happens once, from a rank or a guest. A call fails when its time is up, no sooner and no later | `linearizable`, `patient`, `prompt` | `patient_calls`, `patient_on_thin_links`, `patience_runs_out` |
| 35 | `Lost` means that every copy is known to be gone. A firewall that rejects connections is no proof, for a reset or a restart either | `explicit`, `saved` | `reset_lost`, `absent_holders`, `hasty_operator` |
| 36 | A snapshot is one instant of the whole store, also through failovers | `one_instant` | `snapshot_instants` |
| 37 | Readers see all of an array, and never an older one | `whole_arrays` | `arrays_under_fire`, `arrays_repeated` |
| 38 | A checkpoint's parts are of one run, and `latest` is never below a whole step | `unmixed` | `checkpoints_under_fire`. **Its second half was broken once** (F26) |
| 39 | A barrier gives all one list, and opens though a rank that has arrived gave up waiting | `one_list`, and the scenario's own | `barriers_under_fire`, `barrier_timeouts` |
| 40 | One claim of each task finishes it, and its result is the one that is kept | `finished_once` | `ledger_under_fire` |
| 41 | A rank that exits with an error, or gives up on `close`, takes no last copy along; a job's own pause does not end it | `saved`, `closes` | `errors_while_paused`, `errors_while_rejected`, `freeze_in_close` |
| 42 | Restarts in numbers and on spares do not weaken the job; once `status` says safe, promise 1 holds | `saved`, `recovers` | `crowded_spares`, `recovered_twice` |
| 43 | Values of 32 to 128 KiB, and erases of a prefix, reach a node that is being filled | `linearizable`, `intact` | `middle_values`, `prefixes_erased` |
| 44 | Promises 4 and 5 hold in a flood, and after a series of pauses | `prompt`, `recovers` | `repair_in_a_flood` (0.2 to 5.2 s), `loss_after_pauses` (F21) |
| 45 | A caller may reuse its buffer once a call has returned, timed out or been interrupted, or its task is dropped. A value that was read stays as it is, also in a forked child | `intact`, `explicit` | `reused_buffers`, `locked_buffers` |
| 46 | The library raises no signal, and works under signals, forks and `mlockall` | `good_guest`, `prompt` | The same |
| 47 | No write from before `--reset-lost` happens after it, and `settle` does not deny one that was read | `linearizable`, `explicit` | `reset_under_writes` (F25) |
| 48 | A job that is slow but serves can be saved | `one_instant`, and the scenario's own | `snapshots_in_a_flood`, `snapshots_under_a_quota` (F24) |
| 49 | A node that is kept out, for relapses or a bad link, returns when its ranges need it | `recovers` | `flappers_needed`, `slow_node_needed` |
| 50 | A writer of an array that was only paused begins again, though the job has freed its chunks | `whole_arrays` | `arrays_of_sleepers` |
| 51 | A guest outlives its gateway, however that ends, and dials again after refusals | `explicit`, `patient`, `settles`, `recovers` | `guests_outlive_gateways` ([the runs](guests-under-load.md)) |

### Promised, but not checked here

| Promise | The authors' own evidence |
|---|---|
| 16,000 ranks, a chassis of 64 nodes, and no storm of repair or retries. The largest job here has 120 ranks, though [two records of 16,000](#the-records-of-16000-ranks) were read | [scale](scale-0.4.0.md), [faults](faults-0.4.0.md) |
| Placement by XOR distance, and logarithmic hops | The tests `LookupWithBudget` and `RoutesAtSize` |
| The odds at 5%, and the default number of copies | `Odds` |
| A write is on three nodes in two domains when it is acknowledged. Only the effect is checked here | The simulator |
| A paused node whose clock stops | `Race.APrimaryThatWakesWithAStoppedClockServesNoOldValue` |
| Calls in a forked child, and damaged snapshots | `Process`, `RealSnapshot` |
| Proof of a death on another machine. Here all ranks share one kernel, which can always give it | The simulator; `Join`, `Recover` and `Close` |
| A snapshot holds writes for 200 ms, or 1.3 s in a job that is always slower. Only the 2 s are checked here | `tests/sim/cut_test.cpp` |
| A dead writer's chunks are freed within 10 s, or 80 s for a guest | The simulator, which checks that they are freed but not when |
| The order in which an overloaded rank serves and turns away calls, and memory beyond the budget to the MiB | [overload](overload-0.4.0.md), `tests/users/test_memory_limits.py` |
| Slurm's spares, takeovers and requeues; `drain`; installing | `tests/users` |
| Another process's ticket is refused | `GuestOfRankZero` |
| The C, C++ and Fortran layers, launchers, topology files and the secret | `tests/users`, and the suites of those parts |
| The times in which ranks are suspended, and the table of when a call gives up | [faults](faults-0.4.0.md), `Unanswered` |
| Python's limits on converting and starting a batch, and the calls that they spare | `tests/users/test_huge_batches.py` |
| Periodic snapshots, an array's slices and types, and `retire` | `tests/users`, and the simulator |
| Tickets at their limits (262,144 writes, four restarts, 1,000 tools), and `--accept-old-values` | Not looked into |

## Findings

None was a wrong value or a lost write. F19 is an error that says too much, and F25 a wrong answer from `settle`. F1 to F8 were found before 0.1.0.

| | Promise | What happened | Fate |
|---|---|---|---|
| F1 | 1, 5, 25 | A full store lost two of 8 nodes, and 389 keys stayed unavailable for good. The 20% kept for repair was one average range, so every learner refused | Fixed in afea00e: such a copy may overdraw the budget |
| F2 | 27 | Followers kept the staged value of a refused write for 10 to 20 s. Ranks grew by 571 to 891 MiB on a budget of 128 MiB | Fixed in afea00e; the peak is about 200 MiB |
| F3 | 4 | `wait` with its default timeout took 2.003 s | Fixed in afea00e |
| F4 | 13 | A guest whose rank died got a ticket for which `settle` said "ask again" for ever | 3402e79 made that answer final, and since 3efd6a7 the write can be settled. The checks no longer excuse guests |
| F5 | 4 | Batches of 2^20 calls, which the header allowed, took 3.2 and 4.7 s | Fixed in 3c85286, by a limit of 2^17 |
| F6 | 23 | A live rank whose connections had been reset counted as dead. The job closed without telling it, and its `close` hung to its timeout | Fixed in ea90b0c and c65d8b0 |
| F7 | 4 | With 2^20 queued gets, the rank's other calls took up to 6.6 s | Reduced by a limit of 2^17 and by [earlier deadlines](overload.md). What is left is F9 |
| F8 | 4 | At a load of 130 on 32 cores, ten batches of 30 MiB took 2.0 to 3.3 s | No longer seen. `starved_bursts` breaks 0.1.0 (2.44 s), and kept the bound in all three runs of the [newer code](overload.md), at 1.81 to 1.90 s |
| F9 | 4 | A process that submits 2^17 calls at a time on a crowded core has calls of over 2 s | Not seen since [8552e6a](overload.md#pythons-share). A flood still expires in one turn, which the guarantees state as a limit |
| F10 | 12 | A rank's write ended `Unknown`, and its `settle` at once said `InvalidArgument`. 22a3b3f spread a flood's expiry over several ticks, so a caller could reach its backstop first and leave with no ticket | Fixed in 3947613; never released. Starvation showed it by chance. `paused_in_a_flood` showed it in 2 of 2 runs before the fix |
| F11 | 4, 5, 32 | In the authors' [runs of 16,000 ranks](scale.md#five-runs-of-16000-ranks) on full links, a chassis came back. Run 3 had 89 calls of up to 4.06 s and a stall of 29.8 s, and its audit could not read 7,425 keys, so nothing shows that those survived | **Open.** The README states the late calls and the stall. No scenario here reproduces it |
| F12 | 5, 32 | At 1cfbcb4, one put of 40 kB that ran out of time kept its rank from putting 8 MiB: for the 30 s tried on real processes, and for 493 s simulated. The gap between pulled writes was learned for each byte, and only a success closed it. ebc0968 passes | Not seen at 6834fdc. Found by reading. The first two reproductions failed, as a lost link or a view just before the deadline leaves nothing to learn from |
| F13 | 16 | At 1cfbcb4, 7 of 8 waits of 60 s for 16 MiB at 200 Mbit/s ended `Unavailable` after 1.6 s. ebc0968 passes | Not seen at 6834fdc |
| F14 | 32 | Seven ranks that repeat a get of that value all fail for 30 s, though the link carries it in 0.7 s. ebc0968 does the same | **Open** at 6834fdc |
| F15 | 5, 18, 19 | Since 8128527, a call from `with_source_of` is charged in full, but its refund is worked out after it was moved from. On a calm rank, 3,400 single puts of 20 kB, or 664,500 of 100 B, make every later batch of small calls end `Unavailable`, for good. So does restoring one value of 40 kB, whose refund goes to the other account. ebc0968 passes | Fixed: the charge is taken before the move |
| F16 | 4 | The slowest call of `starved_queues` was 2.05, 2.15, 1.98 and 2.00 s at a load of about 25, against 1.85, 1.67 and 1.64 s for ebc0968 on the next core. With F15 mended it was 1.88 and 2.22 s, at a load of up to 55. The share of the interpreter's lock was not measured | Fixed by its author: a rank with a crowd of unsent calls gives up sooner |
| F17 | 39 | If the lowest rank arrived at a barrier, timed out and went on, nobody gathered, and the others waited for ever | Fixed in 1242084. Found by reading; `barrier_timeouts` showed it |
| F18 | 5, 28 | In about one run of six, a program that had set its own `new` handler and used up its memory lost the rank that logged a view, without a word, and a sixth of the keys stayed unavailable. The log copied a `std::filesystem::path`, which allocates inside the C++ library and so runs the program's handler | Fixed in 7b9a439; 24 of 24 runs pass at e434cff |
| F19 | 35 | While a firewall rejects connections to all holders of a key, its calls end `Lost`, though the key is back afterwards. An operator who then resets it would lose it | Fixed: [proof-of-loss](proof-of-loss.md). `absent_holders` no longer allows it |
| F20 | | 2% of packets were answered by resets for 3 s. Afterwards one range stalled for 2.5 to 4.7 s on a clean network, in 8 of 28 rounds; b7aa303 never stalled for over 1.1 s in 28. A dial whose answer was reset waits out the handshake's 5 s, and nothing replaces it | Fixed in 60c74ec ([heard-by-nobody.md](heard-by-nobody.md#a-dial-that-waited-5-s)). With that wait cut to 0.3 s it was 0 of 28, which shows the cause but would give up on slow peers. The first guess, the slack in the chase of followers, was wrong: without it 3 of 14 rounds still stalled |
| F21 | | Each of 8 pauses in a row slowed detection: 0.3, 0.3, 1.1, 1.9, 2.7, 3.5, 4.3 and 4.3 s, and then 4.2 s for a real loss of power. 1,803 of 18,657 calls failed; at b7aa303, 7 did, with stalls of up to 1.2 s | Since a2360f7 a small job stalls for 1.2 to 2.0 s, and 46 to 385 of about 14,000 calls fail. Since f262c56 earlier failures delay no verdict: it stalls for 1.0 to 1.1 s, and 0 to 14 calls fail |
| F22 | 4 | `starved_queues` and `crowded_queues` had calls of 2.45 and 2.15 s at 1303794, and 2.01 and 2.07 s at 9bedcdb, with other scenarios on their cores. Their other 10 runs took 1.94 s at most. At 9929e77 they took 2.05 and 2.11 s on one shared core; since, apart, 1.80 to 1.999 s | **Open.** These are 18 ranks on one core, and promise 4 assumes that a rank gets to run |
| F23 | 16 | Once, on a busy machine, a `wait` of 1 s timed out after 0.986 s. The key had indeed not changed | Fixed: [late-writes](late-writes.md#a-wait-that-ended-early) |
| F24 | 48 | With the hold fixed at 200 ms (be9ab7d), a job under a quota of CPU time had not saved after 60 s, in 2 of 2 runs. Its median call took 0.2 s, and 22 of 14,128 failed. b7aa303, whose snapshots are not one instant, took 0.7 s. A flood on 100 Mbit/s did not show it | Fixed in 2c86d75: after four slow attempts the hold grows |
| F25 | 12, 47 | After `--reset-lost`, `settle` said "never" of adds that other ranks had read. The [review](review.md) found it by reading; `reset_under_writes` showed it on real processes at 4f82058 | Fixed in 77d66f6 |
| F26 | 38 | All four puts of a step succeeded, yet it never became whole, and two writers then got `Conflict`. One of them ran, but was kept out for 8 s after a second pause. A later member's first put took that for a restart, though the manual said "has gone down since". Nothing was mixed and no whole step was lost. By the code, a barrier after `latest` avoids it | **Not fixed.** Since da51fe1 the [manual](../docs/ensembles.md) states it, and advises the barrier. The scenario can still fail; it was kept at 2a83c01 |
| F27 | 4 | A program that submits to a queue and collects by turns got results up to 2.61 s after their submit, as a later submit waited for room. This harness had timed each submit and each collect, but never a call across both. The authors' runs found it, and `streaming_queues` showed it in 2 of 2 runs at 1b1e293 | Fixed for errors in bdc2872. **Not fixed** otherwise: with seed 90 one result took 2.51 s. It was probably a success, which by design does not bound a submit's wait. Since 2a83c01 the [guarantees](../docs/guarantees.md#when-a-call-gives-up) state that. The scenario still demands 2 s, so it can fail; at 2a83c01 its slowest call took 1.82 s |
| F28 | 4 | In `starved_halves` at 2a83c01, with seed 83, two adds of one rank ended `Unknown` after 2.21 and 2.17 s, at the same moment. Another thread of that process had begun a batch of hundreds of puts about 0.1 s before they were due. The job's next slowest plain call took 1.87 s. With seeds 81 and 82, at earlier commits, its slowest took 1.92 and 1.82 s | **Open.** These are 48 ranks and 24 busy processes on one core, and promise 4 assumes that a rank gets to run, as in F22. The record cannot tell a wait for the core or the interpreter's lock from a delay in the library |

### F9: full queues on a crowded core

This is how it stood before 8552e6a. Eighteen ranks share one core, and three of them fill queues. The late calls that were traced were all in those three.

| Busy processes on that core | 0.1.0: slowest call, one run | Newer code: runs broken | Slowest call |
|---|---|---|---|
| 0 (`starved_queues`) | 1.97 s | 1 of 7 | 2.02 s |
| 2 | | 2 of 3 | 2.45 s |
| 4 | | 3 of 3 | 2.84 s |
| 6 | | 3 of 3 | 2.93 s |
| 8 (`crowded_queues`) | 3.38 s | 7 of 7 | 3.42 s |
| 24 | 5.20 s | 1 of 1 | 3.69 s |

The runs are from several commits up to 923ba93, and other work shared the machine. Two steps cannot be
interrupted: Python's binding converts all the calls while it holds the interpreter's lock, before the
library's clock starts, and the rank expires all overdue calls in one turn. How much each adds was not measured. The first
guess was that the lock alone was to blame. Releasing it every 1,024 calls still broke 3 of 3 runs, with calls of up to 5.5 s.

## Can the checks fail?

`doctored.py` forges an honest record in 65 ways, and each check must reject its own. It also
compares the search with trying every order, on 2,000 random histories. That caught a real bug: a
shortcut in the search let a write through whose condition was false.

Forged records say nothing about whether the *scenarios* reach a bug. So the newer scenarios were run on
0.1.0, whose bugs are known, and on planted ones:

| Bug | Scenario | Caught by |
|---|---|---|
| 0.1.0: a new primary ignores a restored parcel | `restore_under_fire` | `linearizable`, on 22 keys |
| 0.1.0: a guest's write cannot be settled | `guest_tickets` | `settles`, `explicit` |
| 0.1.0: late calls on a crowded core | `starved_bursts`, `crowded_queues` | `prompt`. With no busy processes beside the ranks, 0.1.0 passed |
| 0.1.0: a dead primary is heard after `recover` | `late_words` | **Nothing**; only the simulator has reached it |
| 0.1.0: retries keep a job overloaded | `congestion`, `starved_halves` | **Nothing**; these jobs did not collapse |
| Planted: a copy leaves out the last 20 writes before it began | `copies_interrupted` | `linearizable`, on 65 keys |
| Planted: a learner that has some rows is sent none | `copies_interrupted` | `saved`, `linearizable` |
| Planted: a killed rank's silent neighbours are declared dead | `neighbours` | Nothing, rightly: the log shows that they came back by themselves |

Five bugs were planted at 05e6a03, one at a time:

| Planted bug | Caught in | By |
|---|---|---|
| A chain's first follower answers for all | `broken_chains`, `broken_long_chains` | `linearizable` in the first; `recovers` in both |
| A block that has left its origin is still called `Unavailable` | `last_moments` | `refusals`, 8 times |
| A refused connection is proof of loss | `hasty_operator` | `saved`, on 158 reads; `explicit` |
| `SIGPIPE` from `splice` reaches the program | `reused_buffers` | `good_guest` |
| Pages that a socket still reads are used again | **Nothing**, in one run | The receiver's checksum would turn that into a transfer that is repeated, so no wrong value can show |

Eight bugs were planted at 1242084, one at a time, for the newest scenarios:

| Planted bug | Caught in | By |
|---|---|---|
| A view makes a write under `retry_for` start over as a new one | `patient_calls` | `linearizable`, on 8 keys |
| A copy forgets the writes behind its walk | `middle_values`, `prefixes_erased` | `saved`; `linearizable`, on 522 keys |
| An error exit goes after 5 s, whatever it holds | `errors_while_paused` | The job did not recover |
| A finished task can be finished again | `ledger_under_fire` | `finished_once` |
| A late rank adds itself to the barrier's list | `barriers_under_fire` | `one_list` |
| Checkpoints know no restarts | `checkpoints_under_fire` | `unmixed` |
| A reader ignores a missing chunk | `arrays_under_fire` | `whole_arrays` |
| Each range picks its own instant for a snapshot | **None at first**; now `snapshot_instants` | `one_instant`, 47 and 27 times in two runs |

On loopback all ranges answer too close together for two writes to fit in between. A pause before the snapshot did not help,
as the asker first waits for every range. It takes nodes that stop for 30 ms again and again, and so many writers that they are not all held up.

The older scenarios met eight bugs that were planted at 92782e9:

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
that are late while small ones are not. A ninth, at 1079978, charged a rewrite as new memory, and `always_fits` caught it.

## The records of 16,000 ranks

Runs 3 and 4 of [scale.md](scale.md#five-runs-of-16000-ranks) were exported with `holdfast check --export`, which does
not widen the times, and given to the search here by a one-off script. The authors blame run 3's 13 violations of P2 on the machines'
clocks. To test that, each call was shifted by its machine's offset, from -58 to +80 ms. The offsets had been measured once, between
the two runs, with round trips of up to 3.4 ms; they were not fitted to the histories.

| Times | Uncertainty | Run 3: 249,861 calls | Run 4: 226,861 calls |
|---|---|---|---|
| As recorded | 100 ms | 5 keys have no order | 9 keys have no order |
| As recorded | 150 ms | Linearizable | Linearizable |
| Corrected | 20 ms | Linearizable | Linearizable |
| Corrected | The least that passed | 5 ms; at 2 ms the search gave up on one key | 0 ms |

Each history has 40,287 keys. A simpler count agrees: the calls that began after a newer version had been returned, with no uncertainty allowed.

| Times | Run 3 | Run 4 |
|---|---|---|
| As recorded | 4,499, by up to 116 ms | 5,662, by up to 117 ms |
| Corrected | 0 | 0 |
| Corrected with the wrong sign, as a control | 10,405, by up to 254 ms | 11,660, by up to 254 ms |

**So the clocks explain the violations.** `versions`, `saved`, `one_winner` and `intact` also pass on both corrected histories.

Run 3 at first failed here at any uncertainty, for two reasons that lie in how `exported` reads a history. The script
allowed for both. The scenario does not, so it could raise the same false alarms.

- Nine `put_if` calls succeeded on a version whose value nobody read, and 659 writes were never settled. The search
  wants a value for each condition. It was told that this is the value of any unsettled write of that key that nobody read.
- `refusals` assumes that values are unique, but the chaos load sends the same value again after `cancelled`. Of the 11
  refused values that were read, each was explained by one such later write. The record cannot tell the two apart by value.

The 16,000 column of [the figures of that time](scale.md#the-figures-of-that-time) agrees with run 4's report, which `holdfast check` reproduced
from the records. Its 736 ms for the chassis is from the repair, 35 s after the fault; the failover itself stalled for 618 ms.
One count is unexplained: run 3 reports 1,833,071 of 1,832,823 unsampled writes audited, so that total is not exact.

## No outside checker

Debian 12, conda-forge and a list of npm's packages were searched for Porcupine, Knossos and Jepsen, and
the first and last also for stateright and for "linearizability". None has a checker. Porcupine is a Go module,
which was not within reach, and other releases of Debian were not tried.

The nearest thing is that two checkers which share no code agree. `exported` gives a history from
`holdfast check --export` to the search here, and both accept it. With one audit read forged to an old
value, both rejected it.

## Changed measurements and tests

Reviewed from eb9fe79 to 6ba64a0.

| Change | Verdict |
|---|---|
| `missed_bytes` is counted and no longer estimated | Right. A recount from the exported history and `holdfast locate` gave the same 7,167 bytes, for one pause of 8 ranks. It uses the holders at launch and treats every victim as away, so it is exact only for a first pause or partition. Ratios from before the change have another denominator |
| `settled_repair_p99_ms` leaves out the ticks of a failover | An addition. `repair_p99_ms` is computed as before, and its target of twice the calm still decides `bench/faults.py`. The new figure has no target |
| The `pause` row of `bench/faults.py` runs for 40 s, not 32 | **The only changed timing of a fault run.** Copies that were unfinished when the run ended counted as a miss, so the row in effect demanded 27 s and now demands 35 s. Its stated target is 60 s, as before |
| The chaos audit keeps 4 gets in flight, not 16 | A lighter load after the faults. It still reads every key, but its calls count towards the slowest call |
| A guest test that expected `InvalidArgument` from `settle` | Replaced by a stricter one |
| The simulated restore, which is new, stops its loaders before it demands rest, and waits for all ranks before its audit | Changed soon after it was written. Its seeds and its checks of values are the same |
| `Bench.CountsEveryCallOfEveryBurst` has blocks of 256 KiB under sanitizers, not 8 MiB | The same test in Release, and the same assertions everywhere. **A lighter workload under sanitizers**, also under AddressSanitizer, where 8 MiB had passed. In the failed run under ThreadSanitizer the count was right, no answer was wrong and no race was reported; four calls on blocks ended in errors, the first `Unknown`. Nothing there points to a fault. The blocks are still above the 32 KiB at which a value is large, but take about one slice of a connection and not 32 |
| The chaos observer asks its rank up to five times | It asks about the job's state and not about keys, and still fails after the fifth |

No other test of 0.1.0 had a limit, timing, workload or seed eased.

### From 8128527 to 6834fdc

| Change | Verdict |
|---|---|
| `surviving_view` skips replaced processes | Right. In both seeds the store refused to recover, and gave old values only once it had the flag. A run that is now excused still has its history checked, but is not audited. Of seeds 1 to 10,000, 7 are excused so, against 10 shortly before |
| `claim_on` gives its claim the view's epoch | As strict: a fresh claim is judged as before, and the late one has a new test |
| The lag of 20 ms left `AFollowerThatIsAViewBehindStillPassesItOn` | **Eased.** With it the put succeeds, but takes 0.53 s against a limit of 0.4 s; at 50 ms, 1.05 s (simulated) |
| The default search no longer draws overload alone | **Eased.** 6 of its first 739 seeds fail, and `docs/testing.md` at 6834fdc did not say so |
| The settle that is shed became one that is never sent | Waits no longer shed a settle. Behind 8,000 stuck puts, a settle ended `Unknown` with its ticket in a batch, a task and a queue, on a rank and a guest |
| Python's slices, and the limit of 1 GiB | Both are gone from the product. A submit of 17 values of 64 MiB and 5,000 adds returned in 1.4 s, with the counter right. `Slow` followed the limit on converting from 0.4 to 0.3 s |
| `test_skipped_calls_count_as_in_flight` | It no longer checks the tag's value, as a refused submit now uses up tags. The manual never promised them in sequence |
| The bound on `LinkCredit`'s queue | A new test. It fails with the rejected horizon (87 ms) and with a doubled one (78 ms). On the long path it allows 100 ms where 36 ms is measured, and catches neither there |
| `test_every_option_on_every_page_exists`, `test_memory_limits.py` | The first looked in the wrong help. The second only gained a test |

### From b5b4b07 to 8790aaa

Every changed or removed test and simulator check was read. None of the checks of safety was weakened.

| Change | Verdict |
|---|---|
| `BadLinks.AMachineThatQueuesAndDrops…` allows 800 ms to find a silent chassis | **Eased**, from 350 ms, within an hour of being written. The verdict allows for slow answers again (ee90cbd), so one weak machine delays it elsewhere. The test now records that price |
| `Detector.PacketsLostAllOverTheJob…` | **A lighter fault**: messages within the victim's node are no longer held. That is how a network loses packets, and it now allows no suspension where it allowed 4. No test has a series of lone ranks that are silent even to their own node |
| `BadLinks.RandomLoss…` | **Slightly eased.** It demanded that no dispute be settled, and now forbids two of the three reasons. A lossy node may go for its queue. It has also failed when only the heartbeats' phase moved |
| `RefusedMemory.AValueThatGoesInTheLog…` first opens its origin's window | Fair: without that, such a value now goes as a block, which the test beside it covers |
| `Race.AWriteThatOnlyAFollowerHas…` puts 8 KiB | Fair. It needs a direct round, and still demands that a tail was truncated. The same fault in a chain is left to the search |
| `Admission.ARepeatedCall…` offers 12,000 calls a second, not 8,000 | A heavier load, as the job now serves more |
| `Congestion.LearnsFromAFewSlowAnswers…` | Follows a new curve. The peak must now be gone after 3.2 s, not 7 |
| Three tests of the brake on suspensions | Went with it. Their successors ask for 350 ms where they allowed 1,300 |
| `Recover.TakesOneDeadSeatOfTwo…`, `Restart.InAJobOfTwoDoesNotJoin…` | Went with the forced join on a refusal. The new tests demand that it never happens, which is why `recover` needs no flag |
| The simulator waits up to 30 s for writes to be settled before it checks for rest, and lets a late suspension end | More patient, but the wait is itself a new demand. A rank that is suspended after the storm is over goes unremarked |
| The simulated operator gives `recover --dead` when a restart waits for it | The manual now asks that of users. It is a step more than before |
| The simulator's storm has rejecting firewalls, overload alone, and a check that no running holder is called lost | Stricter |
| `patient_store_test.cpp` | Went with its class. `retry_for` does that job, and `patient_calls` checks it |
| `test_ledger.py`'s rank that wakes late | Ported. It no longer checks that an erased step stays erased, which `sim/ensemble` does for `retire` |
| `test_slurm.py`'s batch node that is set down | From Slurm 25.11 it also accepts a job that goes on without a requeue |
| The simulated operator names a rank once `recover` has asked for it | Fair: it had ignored the request at random |
| `test_measuring.py` only lists the cases of two benchmarks that the manual names | New commands, checked less than the others |
| `test_memory_limits.py` compares a value in place | As strict: the same length and bytes. The copy was the test's own allocation, in a process that has no room by design |
| `absent_holders` | Stricter: `Lost` is now a breach behind a firewall too |

The rows that the [review](review.md#eased) had called eased:

| Test | At full strength again? |
|---|---|
| `Search.OverloadAlone…` | Yes. It allows no failing seed of its 100. About 1 in 600 others still fails |
| `Detector.MissesABusyRankSooner…` | Yes: 2 s |
| `Detector.LearnsPatience…` | In part. Its last victim is again on a node that had the fault, after 2 s and not 31. But the fault is lighter, as above |
| `Detector.ANodeThatWasSoonBack…` | Yes, as `ANodeThatKeepsPausing…`: pauses of 2.5 s, each found in 350 ms. No longer wait of a large job is left to test |
| `Loop.ASlowSubmit…` | Yes: a new test times the whole submit against 2 s |
| `Recover.DoesNotTrustAnOldView…` | Yes, with a record and without |
| `Detector.ACutLinkCostsOneEnd…`, `Pace.ALargeJob…` | **No**, and unchanged. Each states what the design now costs |
| MPICH's exit code, and the `nodes` case of `test_slurm.py` | Unchanged. Both were corrections |
| `Search.AJoinThatCanNeverApply…` | Yes, as the script `Join.ThatANewEraHasOutdatedIsNotDecidedForEver`, which has replaced its two seeds. Without the rule it fails, at view 278, where it allows 6. Other tests that name a seed lose their aim when schedules move |

**This harness's own change for `Lost` and `retry_for`** (14d6aca) was right in kind, but too loose in two ways. Both are now closed.

- It allowed `retry_for` and 2 s more, and no scenario let that time run out, so the upper bound was never tried.
  The limit is now 0.4 s more, and `patience_runs_out` reaches it.
- One flag allowed `Lost` for every key of a job, for the whole run. Only `too_much` still has it; the others name their keys.
  For those keys alone a write may stay unsettled, or end `Unknown` early, as the manual now says.

### From 8790aaa to 2a83c01

| Change | Verdict |
|---|---|
| The simulated ensemble's audit gets 80 ms more for each task (fffcf97) | **A longer limit**, up to 3 minutes from 1, but fair. The audit reads every result in turn after the faults, and the code that reads one is unchanged. It checks the same values, a hang still fails, and the 5 minutes for the work itself stand. The allowance is the same on fast links, so the audit would notice slow reads even less than before |
| A ledger's busiest key is counted at its primary (c75ba52) | Another measure, under the same limits. Waits now count, and reads that hops merged count once. Figures from before it cannot be compared |

This harness's own changes since b5b4b07 were read too. No older scenario's load, timing or faults were eased. The checks excuse two things more, as the manual does:
`interrupted`, only for the keys of ranks that take signals, and unsettled writes of keys that were reset.
One weakness is left: `reset_lost` and `reset_under_writes` learn which keys are lost from the store's own answers. They demand that the chosen key is among them,
but not that each of the others had lost its holders.

## A recorded run at fef6285

A model testing the core wrote a recorder and a checker of its own, which cover plain calls, waits, scans, arrays, checkpoints with `resume`, ledgers, barriers and snapshots. It caught 30 of 30 forged answers.
Eighteen runs with 1.1 million calls and 408 faults showed no loss or wrong answer. Two raised an alarm, and their logs explain both:

| Alarm | What happened |
|---|---|
| A barrier opened without a rank that was up | That rank had been suspended for a cut link, which ended just then |
| A rank was never restarted | The recorder took a paused rank for replaced, but the replacement had died before it joined. The old process woke and served, so restarts were rightly refused |

## Recorded runs from f89809e on

Two more models testing the core each wrote a recorder and a checker.

| Commit | Runs | Calls | Faults | Planted answers rejected | Breaches |
|---|---|---|---|---|---|
| f89809e | 98 | 10.3 million | About 1,290 | 19 kinds of 19 | No loss or wrong answer |
| f4dbc75, the same checker | 16 | About 2.8 million | Not counted | | One guest's wait took 4.25 s of 3 ([bug 785](bugs/785-guest-wait-outlasts-timeout.md)) |
| f4dbc75, the second checker | 182 | 14.7 million | 2,047 | 178 of 178, of 23 kinds | One `leave` hung ([bug 903](bugs/903-leaver-taken-for-dead-counts-as-staying.md)). Twelve other alarms were mistakes of the harness |
| 5dc7961, after the last fix, the second checker | 48 | 4.1 million | 425 | | None |

The second also has full stores, `recover` with both flags, drains and restores. It excuses a round's answers where `--accept-old-values` follows random cuts, and uses only Python.
It does not cover flow control, most ensemble promises, start-up, the commands, topology or security. The worst bug that its author found ([bug 920](bugs/920-recover-beside-firewall-hides-old-values.md)) came from reading, and no seed hit it.
