# An outside reading of the code

There were two readings before b7aa303, each by a model that had written none of the code. A [later one](#the-reading-after-the-new-designs) is at the end.

| Reading | What it read |
|---|---|
| First | `src/replication` and `src/peer` whole, nearly all of `src/membership`, the sockets, loop, links and start-up of `src/net`, snapshots and restore, and the simulator's checks |
| Second | A put, a get and a failover, from the C API through `peer/origin` to the primary and a new generation. `src/kademlia`, the table, the codec, frames and block pool, the public headers, the bindings, `cli/`, and nearly all of `src/client`. In `harness/`, the checker, histories, `health`, jobs and faults, the benchmark, and the chaos director, workers and audit. In `sim/`, the network, processes, faults, plans and checks. The changes since 0.1.0 to retries, guests' writes, copies and `membership/vigils` |

Neither read `sim/scale`, `hot_keys`, `meter`, `trace` and `describe`; the chaos run's plan, timeline,
observer, costs and drawing; `bench/`; most of `examples/`; the packaging; or most tests. The
detector's changes for congested networks came after the second reading.

## Faults in the protocol

### Found by the first reading

All were found by reading, after thousands of seeds had passed.

| Fault | Shown by | Fixed in |
|---|---|---|
| **A wrong answer.** A parcel of restored keys was indexed in the log's tail under its first key, with version 0. If a repeated parcel was uncommitted when the restore ended, `put_if(key, 0)` won on a key that existed | `tests/peer/restore_test.cpp`, which fails without the fix | 94de326 |
| A follower kept a large value for 10 to 20 s, outside the budget, if its write was settled before it arrived. Under overload that could be most values | A unit test; the growth was not measured | 94de326 |
| A wait in a process that a restart had replaced ended `Timeout` at once, not `Closed` | `tests/sim/replaced_test.cpp`, which failed before | 84355e2 |
| A learner that failed after its promotion was asked for held up its range, yet the council took the promotion for one that can wait | A unit test; the stall was not measured | 81a56c6 |

No fault was found in tail agreement, confirmed reads, merged reads, a copy that races the log,
settling, or Paxos across views. That is an argument, not a proof.

### Found by restoring in the simulator

The first reading's one wrong answer hid in the restore, which the simulator never ran. So
`tests/sim/restore_test.cpp` now loads a snapshot during the search's storms, and each rank uses the
keys as soon as its view lets it. It found two more faults, both in 0.1.0. All three are of one kind:
code that takes a log entry for one key, when a parcel has many.

| Fault | How often | Fixed in |
|---|---|---|
| **A wrong answer.** A new primary inherited a parcel that was acknowledged but not known to be committed. It decided writes as if those keys were absent: `put_if(key, 0)` won, and an erase did nothing. The first fix had argued that a parcel in the tail is always a repeat | 8 of seeds 1 to 5,000 | e832759 |
| **A loss.** A learner noted only a parcel's first key as written by the log. A page made before the primary committed that parcel then dropped the others, and the learner became primary | Seed 6,819, alone among 20,000 | 2a3cbaf |

The remaining uses of an entry's key were then read, and are harmless for a parcel. With both fixes,
seeds 1 to 30,000 showed no violation; 26,468 of them reach the audit, and the rest are skipped for
being short of memory or long, or lose a range. The test runs 300, which would have found neither
fault, so each has a unit test in `tests/replication/writes_test.cpp`. To search further, raise
`kSeeds`. The 300 do catch two planted faults: 173 fail if late parcels are accepted, and 5 if the
first reading's fix is undone. The loader there is a model of `client/restore.cpp`, not that code.

The test's own first failures were its own faults: its loaders never gave up, it demanded service
before the restore was over, and it audited from a rank that had no process.

## Faults at the edges

The second reading found none in the table, the codec, frames, placement or routing. It found these
where the store meets its callers. Each test failed before its fix.

| Fault | Test | Fixed in |
|---|---|---|
| **A write done twice.** A `settle` that a full guest or a late batch turned away ended `Unavailable`, which says that the write never happened. Our own example would then repeat it. One function now keeps every such settle `Unknown`, with its ticket | `tests/client`, `ASettle…` | f7e94f6 |
| **Wrong bytes stored.** C++ `put_many` and `get_many` kept pointers into the temporaries of a view | `KeysAndValuesMayBeMadeOnTheFly` | f7e94f6 |
| **Wrong bytes stored.** In Python, a generator that refilled one buffer gave every key the last value. Values from anything but a list, tuple or dict are now copied as they come, unless they are `bytes`. The first fix made a list of all calls, which was slow to refuse a huge batch | `test_a_generator_may_refill_one_buffer` | f7e94f6, 9bbd5b9 |
| CLI11 read `holdfast run -- program '[1,2]'` as two arguments, and `010` as 8 | `tests/command/arguments_test.cpp` | f1be69a |

`holdfast put` also exited with 1, not 4, when its settle could not be answered. That fix has no test.

## What the code assumes of other systems

No NFS or Lustre mount was at hand, so the three fixes follow the manuals and were not tried there.

| Assumption | Source | Verdict |
|---|---|---|
| A successful `write` stored the job's record | close(2) | **Wrong** on NFS and under quotas: an empty record could replace a good one. It is now synced first (6bb8e2b) |
| Opening `HOLDFAST_DIR` refreshes what NFS has cached | nfs(5), `lookupcache` and `acdirmin` | **Wrong** if the directory itself is missing, as with the sample Slurm script: that answer can last 30 to 60 s. Its parent is now opened too (6bb8e2b) |
| A failed `rename` renamed nothing | rename(2), Bugs | **Wrong** on NFS. A snapshot now looks for its own file in the target (787f84f) |
| A snapshot lasts once its files and directories are synced | fsync(2) | Holds |
| A short read drains an edge-triggered socket | epoll(7) | Holds for streams |
| Closing a socket ends its events | epoll(7) | Not while a forked child has it, but connections put up with stray events |
| `accept` can fail for one connection and work again | accept(2) | Holds; the listener tries again |
| The user timeout also covers a peer that does not read | tcp(7) | Holds |
| TCP option 45 is the least resend time | Patches to `linux/tcp.h` | Holds |
| The clock and its timers run on through a suspend | timerfd_create(2) | Holds from Linux 3.15 |
| `--no-kill` is needed on both `sbatch` and `srun`; the topology address runs from the top switch to the node | sbatch(1), srun(1) | Holds |
| `--enable-recovery` exists | Open MPI's mpirun(1) | Holds; that page promises no more than "recovery from process failure" |

The manual pages were Debian 12's, but for nfs(5), which was read in excerpts of nfs-utils patches.

The second reading added these. Lustre's behaviour was read in its client's source and not tried.

| Assumption | Source | Verdict |
|---|---|---|
| `O_NONBLOCK` does nothing to a file | open(2), `EWOULDBLOCK`; Lustre's `llite/file.c` and `vvp_io.c` | **Wrong.** A file under a lease was refused, which a test shows, and Lustre passes the flag on to its locks. Reads now wait (cc3d60a) |
| The memory controller has a hierarchy to itself, mounted whole at a fixed path | cgroups(7) | **Wrong**: it may share one. Mounts now come from `mountinfo`. Tested on made-up trees (6e49b90) |
| `memory.max` is the only limit in cgroups v2 | The kernel's `cgroup-v2.rst` | **Wrong**: past `memory.high` a process is throttled, and would look paused (6e49b90) |
| Open MPI 5 sets the variables of 4.1, `MPI_Allgather` serves for `open`, and `--with-ft ulfm` outlives a rank | Running 5.0.11 | Holds, with and without MPI in the program |
| A launcher that outlives a rank outlives a node | The runs below | **Wrong**, and the worst of these, since nodes are what Holdfast is for |

Every earlier run under an MPI launcher killed a rank. A node takes the launcher's daemon with it.
Here each of six nodes was a daemon with a host name of its own, started by a stand-in for `ssh` in
one network namespace, and one daemon was killed with its rank. Each row is one run or two. A node
that falls silent was not tried.

| Launcher | Survivors, of 5 | The launcher |
|---|---|---|
| MPICH 4.0, `-disable-auto-cleanup` and the shell | 0 | Fails an assertion |
| Open MPI 5.0.11, `--with-ft ulfm`, also with `--runtime-options recoverable`; or `--enable-recovery` | 0 | Exits with 0 |
| Open MPI 4.1, `--enable-recovery`, a leaf daemon | 5 | Does not exit |
| The same, an inner daemon; `routed_radix` 2 stood in for a job past the default of 64 | 3 | Does not exit |
| The same with `--mca routed direct` and no tree spawn | 5 | Does not exit |
| MPICH or Open MPI 5, each rank under `setsid` | 5 | Exits at once |
| `srun --mpi=pmi2` with an MPICH program; the task was killed and its node set down | 5 | Waits |
| `srun --mpi=pmix` | Unknown: it did not launch on the test cluster | |
| Flux | Not run, as no package was at hand. `job-exec` makes every node of a job critical, and losing one is fatal | |

The library cannot stop a launcher from killing it, so the fix is `examples/mpi/detach` and the table
in `docs/launchers.md` (6d4e493). A test runs the MPICH case, and fails without `setsid`.

Nothing was found on how Lustre caches missing names, and GPFS was not looked at.

## Tests that their authors had changed

| Change | Verdict |
|---|---|
| `Restart.EveryRankInTurn…` waited for the council (be1dcbe) | That hid a real fault. 682b441 undid it exactly, and it passed 20 of 20 runs |
| Smaller blocks in `tests/chaos/faults_test.cpp` (f46ec3a) | Sound. Without a sanitizer the limits are equal and no load is smaller. With one, values of 1 MiB and more go untested here |
| Smaller blocks in `machines_test.cpp` (f46ec3a) | **Weaker**, since it applied to every build. Restored for builds without a sanitizer |
| `sim/invariants.cpp` | Unchanged since it was added |
| The audit and the comparison of copies wait for rest (f0d4167, a7214ce, a7d1ca2) | Sound. The checks are the same, and failing to come to rest is a violation too |
| A range that looks lost is probed again (e7fb2ea); `close` is tested under faults (7a9d0df) | Stricter |
| The council is judged by the survivors' view (951569f); the storm ends once it is lost (b6b2d44) | Sound. Such seeds get a shorter storm, and more of `recover` |
| A seed may end as beyond recovery (f0d4167, narrowed in b6b2d44) | An exemption, but a fair one. It needs the council's majority and every holder of a range to die with a view that no survivor has, which is the case of `recover --accept-old-values`. The history so far is still checked, and the search prints the count: 1 of seeds 1 to 2,000 |
| `missed_bytes` in a chaos report is counted from the history, no longer estimated | Sound. It leaves out unknown writes and those after the wake, so it can only make repair look worse |

## Tests that were changed after b7aa303

A third model, which wrote none of the code, read every line of `git diff b7aa303 --diff-filter=MDR -- tests sim harness`, and the new simulator tests.
It judged by reading, and removed no rule to see a test fail.

### Eased

| Test | Change | Verdict |
|---|---|---|
| `Search.OverloadAloneSuspendsNoRankAndEndsCalm` | New, and allows 5 of its 100 seeds to leave over 1% of their writes unknown | **It covers a regression.** That failure rose from 6 seeds of 3,000 to about 50 when values of up to 128 KiB began to ride the log, and to 70 with wider jobs. It does hold suspensions and calm at 0 |
| `Detector.MissesABusyRankSooner…` | The last silence comes 4 s after the rank's stalls, not 2 s | **Eased.** A rank that has just stalled asks for patience, and is missed later for some seconds. That is a price of the design |
| `Detector.LearnsPatienceFromFalseAlarms…` | Became two tests: one rank that is slow again and again, and a series of whole nodes | The sixteen lone ranks that each lose two packets had gone, and are back as `PacketsLostAllOverTheJob…`. **Its last victim is another**, since a node that came back is now missed later for two minutes |
| `Detector.ANodeThatWasSoonBack…` | Its pauses went from 2.5 s to 1 s | The brake was made weaker in small jobs, on purpose, and a new test limits what it costs there. **No test has the 3 s and 4 s of a large job** |
| `Loop.ASlowSubmit…` | Calls may start for the whole deadline, not half, and are not given shorter timeouts | The rule moved to the origin. Two new tests check the margin there, but none that a slow submit as a whole ends within 2 s |
| `Recover.DoesNotTrustAnOldViewAboutWhoIsDead` | `recover` is given a record of the restart | **Eased.** With a rendezvous there is no record, and `--accept-old-values` now shuts out a restarted rank that it used to wait for. The manual said so. **Since restored**, with no record: [proof-of-loss](proof-of-loss.md#recover-without-a-record) |
| `Detector.ACutLinkCostsOneEnd…` | A whole node is suspended, where one rank was | The product's cost is higher. The test is stricter otherwise: the node stays out, and returns within 1 s of the mend |
| The MPICH example of `launchers.md`, which `test_docs.py` runs | `mpiexec` may exit with 1 as well as 137 | The page was wrong. It exited with 1 in 4 of 70 runs, and in 6 of 70 at b7aa303, and each time all five survivors had every block, which the test still counts. A second reader agrees: with each rank's code recorded, `mpiexec` gave 1 in 1 of 80 runs although all survivors gave 0, and so it did in 1 of 80 for an MPI program without the store. The examples now print after `close`, so the count covers that too |
| `Pace.ALargeJobThatKeepsChanging…` | At most 3 views, not 16 to 27; all promotions within 1.1 s | Ordinary promotions wait longer, by design. The limit on a suspension is unchanged |
| The `nodes` case of `test_slurm.py` | No imitation of a newer `srun`, and no check that a step was aborted | Fair, as `srun` is now killed. The tests have since been run with 24.11 and 26.05 themselves |

### Replaced by one as strict, or stricter

| Test or check | Now |
|---|---|
| The checks on `close` in `Departures` and `ProcessRules` | `OneWayOut`. It also objects to an end under a briefly suspended rank, and two tests show it failing. It asks for 10 s of absence, not 30, as clocks may run three times as fast. It excuses a hand-over that a recovery gave up |
| `close_job` | Adds freezes and firewalls, and allows 1 minute after the last call, not 2 |
| `Aftermath::is_in_place` | Uses the view's own placement, and allows an unwanted holder only while there are too few others |
| Calm after overload | Counts from the end of calls with `retry_for`. In the half of the seeds that have none it is as before |
| `LinkCredit.SendersFillALink…` | Went with its class. `Window.KeepsAPortBusy…` asks as much of the window that guests now use, but at one speed of link |
| `Race.AValueWrittenDuringACopy…` | `Learner.AValueThatIsWrittenBeforeItsPage…`, which counts all bytes received |
| `Repair.CopiesWithTimeToSpare…` | Went with the stagger. `RepairUnderLoad` limits what repair costs calls |
| `Room.NoMoreLargeValuesAreCopied…`, and the late call of `QueuedCallsLeaveOldestFirst…` | Their rules are gone. New tests ask that a call with one round trip left is sent, and that one with 1 ms is not |
| `LostAnswer.ABlock…`, `RefusedMemory.ABlockIsFull…` | Their sizes follow the new limit of the log, and a new test takes the other side of it |
| Two tests of guests remove `holdfast.job` | Sound. With the file the guest now gets `Closed`, which `test_way_out.py` checks |
| `Repair.OneRankLogsADeath` | Expects exactly two lines, as a closing job now names the ranks that it closed without |
| The simulator's durability check | Also finds a key in a list of erases |
| `tests/promises` | Allows `Lost` only where every holder was killed, and adds `retry_for` to the time limit where it is set. `reset_lost` asks more |
| `test_install.py` | Still an exact list of exports, with the symbol that built programs need |
| The ledger recipe's tests | Ported, with no lease where they had a short one. The late claim is an invariant of `sim/ensemble` |

### The tests that had been eased before

| Test | At full strength again? |
|---|---|
| `ASilentChassisStartsNoStorm` | Yes: 3,000 packets a second, and a new limit on the suspension. Its gauge changed, as ranges that failed are now asked again at once, so its stalls cannot be compared with older ones |
| `ABacklogDrains…` | Yes: 0.1 s and 11 round trips |
| `AFollowerThatIsAViewBehind…` | Yes: it has its lag of 20 ms |
| `wanted_block` | Yes, in CI wherever network namespaces can be made |
| `--overload-alone` | **No**: in CI only with the allowance above |
| `Aftermath::is_forgotten` | Yes: it is gone, and the product finds the job on record. The simulated record is always current, and a real one may lag |
| Tests that name a seed | Partly. Seed 43368 is scripted. `AJoinThatCanNeverApply…` still named two, whose schedules had changed. It has since been scripted too |

The reading also found that `holdfast chaos` took a false `Lost` for `Unavailable`. It is now a violation there.

## Structure

No include pointed upward, and `tests/layers` now keeps it so. A search for repeated runs of lines
found 38 pairs; those in `src/` are lists of constants, includes or fields. Reading found a little
more, now written once: the host's name, the limit on ranks (three copies, with two values), and two
pieces of bookkeeping in `membership/spread`. One enumerator was unused. No trace of the
designs that lost (Asio, quorum reads) was found outside this journal.

The second reading changed these (2ac63f4). Its search for repeated lines found 41 pairs, and no
logic among those in `src/`.

- The benchmark's 17 files lay loose in `harness/`, and now have `harness/bench/`.
- `topology_rows.cpp` both cleaned text and read tables. The first job is now `topology_text`.
- Four rules were written twice: the reading of sizes, a host's short name, the three holders that a
  range needs, and the largest value that is packed.
- Two types in the harness were both called `Health`.

No setting was removed: each is documented and read.

## Left as it is

- A range keeps the results of each origin's last burst, up to 256 writes, until that origin writes
  to it again. They are not counted in the memory budget.
- Whoever keeps a running rank's view keeps all its successors alive. The library never does, and
  the simulator needs the sharing; `View::advance` now says so.
- If NFS reports a false failure for the rename of the job's record, a start fails with a clear
  error. That takes a server crash at that moment, and loses nothing.
- `membership/context.h` also holds `Settings` and `Host`, which replication and the peer use, and
  `wire/view_image.h` also holds the council's `Change`. Both are short, and splitting them would
  have touched most files.
- The simulator's durability check excuses a missing key for good once any erase of it was asked
  for. The history checker still judges that key.
- `erase_prefix` counts its 30 s of patience from the last erase. After a longer scan with no match,
  one failover ends it with an error. Repeating it is safe.
- A Python rank that calls `sys.exit(1)` outside `with` closes, and so waits for the others, because
  `atexit` is not told the code.
- Each rank's default budget is at least 256 MiB, so a tiny cgroup can run out before `Full` is seen.
- In C++ a `const char[N]` is stored as a string, and a `char[N]` whole.
- The rule that `recover` needs `--accept-old-values` is in `cli/`, its only caller.
- `chaos --blocks 8G` means 8,000,000,000 bytes, where `HOLDFAST_MEMORY` and `plan` mean 8 GiB.
  Changing it could change recorded workloads.
- The demo and the chaos run each turn public calls and results back into the rank's own.

## The reading after the new designs

This was by another model that had written none of the code. It supersedes "Two ranks and a rendezvous" in [proof-of-loss.md](proof-of-loss.md).
[promises.md](promises.md) says which of the eased tests above are back at full strength.

| Path | Read whole |
|---|---|
| A start-up | `bootstrap/{startup,rejoining,restart_checks}`, `rank/`, `lifecycle/{joins,recoveries,old_values}` |
| An ending | `api/{session,way_out,process_exit}`, `lifecycle/{closer,roll_call,exit_reports}`, `council/last_call` |
| A failover | `membership.cpp`, `detector/suspicions`, `council/requests`, `view/view_rules`, `replication/range` |
| A put | `peer/{peer,origin,origin_retries,tickets}`, `flow/window`, `replication/{primary,writes,decide,records,pipeline,chain_policy,follower}` |
| A large put | `replication/staging`, its dispatch in `peer/peer`, `guest/guest_calls` and most of `guest/gateway` |

Of the rest of `api/`, `bootstrap/`, `flow/`, `peer/` and `transfer/` it read the comments, and the code only where one was unclear. It did not read `runtime/`, `storage/`,
`snapshot/`, `recipes/`, `config/`, `kademlia/`, the proposer or the tests of paths.

### Two seats

In a council of two, a restart of one seat is decided by the other alone. With a shared directory it did so on a refused connection, and so could replace
a process that ran behind a firewall (about one seed in 20,000). A note in the directory then had to keep the two halves from both serving.

| Option | A user gains | A user pays |
|---|---|---|
| Leave it | A killed rank restarts on a spare unaided, if its old host still answers | A running rank can be replaced. `recover` may want `--accept-old-values`, as one seat could have run the job alone |
| **Force a join only on the old kernel's word** | Neither of those | `recover --dead-ranks N` before that restart |

The case that pays is narrow. A rank moves to a spare because its host is down, and a silent host needed `recover` already. A restart on the old host is as before.
And a seat can now replace the other only once that has exited, so one seat of two decides nothing behind the other's back. That removed the search for a rival half, the second note of each restart, the wait
for a refusal, and the special case in `recover`: 57 lines less in `src/`.

### What a reset forgets

`recover --reset-lost` empties a range, and with it the records that make a write happen once. Only a late copy in the network had been thought of. Three more cases gave wrong answers,
each shown by a test in `tests/sim/lost_test.cpp` that fails with the rule switched off:

| Case | Was | Is |
|---|---|---|
| A write is read, its answer is lost, and it is settled after the reset | "Never happened" | `InvalidArgument`: the outcome can no longer be known |
| It has `retry_for`, and one view both finds the holders gone and resets the range | It happened again | `Unknown`, and then as above |
| A guest's write lies with a paused gateway during the whole loss and reset | It happened, though it may have been settled as cancelled | It is refused |

A rank knows the generation in which it last sent a write. A guest has no view, so its grant of write IDs now carries the gateway's epoch, and a range the epoch of its last reset.
Gateways renew all grants after a reset, so a guest's later writes need no second try. `Lost` was weighed as the settle's answer, but it is a kind of `Unavailable`, which
tells a caller that the write did not happen. `InvalidArgument` already meant "too old to know", and every caller handles it.

The search could not find these: it resets only after its history has been checked. That is still so.

### Other findings

- `recover` asked for its flag at once if a rank that was only behind a firewall counted among the dead. It now probes those first (16 of 204,800 seeds before; the four that were replayed pass).
- The simulated user tossed a coin at every try on whether to name the ranks that are listed as dead, even after `recover` had asked for one. Seed 120121955 lost 15 tosses of 16.
- No fault was found in the chain of a round, or in a primary's keeping of its gets. Both were judged by reading.

### What changed in the structure

| Was | Is |
|---|---|
| "Lane" was a connection, and also a count in a window | The second is a track |
| "Credit" was also a pull, and the table's allowance for sweeping | Only the room that an origin has made for a value |
| "Backstop" also named a period of checks, three caps and a slice, which were only as long | Those have their own constants, or follow from the deadline |
| "Gone" was a death with proof, and in a join a mere refusal | The second is `refuses` |
| `Startup` chose its step by a chain of conditions, and its file held a broadcast | `Startup::State`, and `bootstrap/all_gather` |
| `peer.cpp` dispatched messages, and also pulled offered blocks | The second is `peer/block_arrivals` |
| `sim/` had 68 files in one folder | `network`, `faults`, `load`, `checks` and `measures` |
| The tests of `bootstrap`, `guest`, `rank`, `config`, `transfer` and `base` lay with their neighbours' | Each has its folder |

About 35 comments gave a reason without saying what the code does, and were rewritten. Across the renames and moves in the protocol and the simulator, seeds 1 to 1,200 give the same report, byte for byte.

There was little to delete. A search for names that are declared and never used, or written and never read, found one field of the checker's verdict; reading found one
parameter. A search for repeated runs of six lines found 92 pairs. Three are the same to the letter, all in tests.

### Size

| Lines of | b7aa303 | b5b4b07 | 51e69ba |
|---|---|---|---|
| `membership` | 4,698 | 7,651 | 7,894 |
| `api` and `recipes` | 1,883 | 5,444 | 5,959 |
| `peer`, `flow` and `transfer` | 3,285 | 5,236 | 5,648 |
| `replication` | 2,808 | 3,601 | 3,959 |
| `runtime` | 3,183 | 3,405 | 3,937 |
| The rest | 12,210 | 14,329 | 14,738 |
| All of `src/` | 28,067 | 39,666 | 42,135 |

So the library has grown by half since b7aa303, and its named durations from 145 to 236. The growth is rules and features that are in use, not leftovers. Making it
smaller means taking rules out and measuring what each was worth, which this reading did not do. The longest file has 447 lines.

### Left

- `Suspicions::judge` and `Window::retire` each combine several tuned rules, and are the hardest to read. Start there, and with `CallGate`, to take rules out.
- `tests/` has no folders for `directory` and `recipes`, whose tests are in `bootstrap`, `api` and `sim`.
- `wire/view_image.h` still holds the council's `Change` too, and `membership/context.h` serves every protocol folder.
- "Chain" is both a round's way and a block's, and "proof" both of a death and of a suspended rank's paths.
- Many comments in `flow/`, `peer/` and `transfer/` are still terse.
