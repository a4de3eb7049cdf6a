# Leads

Each was seen once or twice, or only read in the code, by a model that tested or fixed that part. None has a script yet. Each may be a bug.

| Part | Lead |
|---|---|
| Hedges | Seed 7400634 never ends. A hedged request goes back and forth between two ranks for about 40 hops, and the simulator doubles 30% of messages at each. TCP doubles none, but the request should not return to a rank that it has passed |
| Repair | Seed 7416053: a range below the floor keeps a place for a silent rank instead of copying to one that is up, so it may refuse writes for the whole repair delay. `Repair::wanted_ranks` probably wants `!awaits_members()` where it has `view.serves` |
| Blocks | Seed 7406660: `NodeLine::is_too_late` turned a get away after 0.3 s, 6 s after a storm. By reading, a rewrite has no deadline, so keepers that only ever say that they wait hold up their range's other rewrites |
| Start | With rank 0 hung and cut off, no heir took over within 75 s in 1 of 235 runs |
| Checkpoints | By reading, once a client has forgotten a ticket, it stores its repeats of unstored parts twice for good |
| Calls | Without memory, the one call that is running the rank may be late. Only read in the code. A thread took all memory for 4 s, 62 times, before and amid batches of 500 to 100,000 calls, and the slowest took 1.86 s |
| Memory | After a full job shrank and all its ranks restarted, one stayed at 1.34 times its budget while `status` said safe. One try with 6 ranks, of which 3 left, did not repeat it |
| `launch` | By reading, a `drain` that is killed before its request is decided leaves a note that blocks `--respawn` |
| Snapshots | Restarts that come faster than a save takes may prevent all saves |
| `launch` | Bug 474 may also happen before the store opens. A second `open` may wait for a drained rank that has no spare. A rank that is drained in `close` may run again |
| Checkpoints | Without `resume`, the check of lives mixed a first step once in 640,000 orders of three lives, when its puts were kept from overlapping (seed 414830). Survivors went back with no whole step, so it may be [bug 191](bugs/191-rollback-with-halo-mixes.md) |
| Links | A writer that is a follower leaves a chain of two, so its blocks go round a cut between those only after the backstop, as all do with three copies |
| Links | With uplinks of 5 Mbit/s for all three domains, a mended node was still suspended after 25 s in 2 of 4 runs |
| Overload | Seed 510903382 of the simulator was not calm 2 s after its overload ended. It passes at e01a858, perhaps only as its schedule has moved. [Bug 116](bugs/116-overload-suspends-or-leaves-unknown.md) has one like it in 10,000 |
| Membership | After many short pauses, a rank stayed suspended for 22 s. By reading, a rank that has missed a `recover` may believe a notice of the old era's end |
| Links | With four copies and two slow domains of two nodes, 35 of 39 blocks failed in 65 s, in one run after [bug 820](bugs/820-slow-nodes-vouch-for-each-other.md)'s fix. The log named all four. Three had gone, the last after 60 s, and ranges still needed the fourth |
| Links | In a simulated job whose links all carry 1 Mbit/s or less, a rank is often still or again suspended 30 s after its fault has ended |
| `serve` | With three of five servers frozen during the last save, `--stop` still waited after 70 s. |
| `launch` | By reading, ranks' handlers of SIGTSTP never run |
| `launch` | `--respawn` did not restart the rank of a killed task that is not its node's first, and the job exited with 137 (5 runs). By reading, a task that is killed before its lead has seen it, or after the launch's one revival, is not restarted either |
| `launch` | SIGINT with `--members` gave the members no SIGTERM before they were killed. A name that `--stage` gives twice shares data only after a requeue. |
| Snapshots | By reading, a store with no directory drops its claim on the series after its last save, and has none if the seal is then lifted |
| Upgrade | The new tools say "no rank answers" of a live job of e3f1ec6, and `serve --stop` then spins |
| `recover` | It once exited with 0 while it printed "serving 0 of 8 ranges". If only ranks survive that were taken for dead and that no range names, it still says that all have ended |
| Calls | `close` ended a queue's or a task's waits only when the whole job closed. A read of a void head once took 2.4 s. By reading, `complex<__int128>` may pass for `complex<long double>` |
| Topology | A header `Chassis #` is refused, and `Chassis No.` is passed over for `Rack` |

## Not bugs

| Lead | Why not |
|---|---|
| Fortran stored 0 bytes, or other bytes, of a section of an allocatable component of `character(:)` | gfortran gives a procedure of the program's own the same wrong length or elements: 12.2 for `x%names(:)(1:2)`, and 16.2 too for `x%names(2:1:-1)`. The library stores what it is given |
| A test of daemon threads hung at its exit | By all signs in its own finalizers, though that test is lost. With finalizers that never return, the main thread hangs in Python's last collection, with or without Holdfast. No hang came in 128 exits of 4 ranks with other finalizers, or with daemon threads in 12 kinds of call |
| A killed guest's checkpoint part left one key for over 135 s | By all signs the list with its void upload, which must stay as the guest may only be paused ([bug 85](bugs/085-woken-writer-voids-array.md)). With a guest stopped at each plain call of a large put, nothing else was left: one key of 18 bytes, and only if it stopped between its seal and its confirmation |
| A reader of checkpoints may get parts of two saves of one step | Only if the step is saved again between its gets. Each get gives the whole save of that moment, as the manual says, and a life cannot replace its step before all its writers have put |
| A paused and drained rank's put succeeded after it was said to be gone | By reading: it woke and wrote before it had the view. It holds no copy, so the put went through its range's holders like any other. Its calls end `Closed` once it is put out |
| A drain that had timed out was granted afterwards | By reading: a request that has reached the council cannot be called back, and the command says that it is undecided, not refused. Its note stays, so `launch` still moves the ranks |
| `scontrol resume` causes a needless takeover | It did not in 3 runs, suspended for 20 to 34 s, idle or busy. Nodes count rounds, which stop with them. A node that is cut off is not suspended, and does take over: see [bug 474](bugs/474-cut-off-node-ends-suspended-job.md) |
| A hung file system may block the note of a thin list | By reading: the rank does not block, and the range waits, as with a full directory ([bug 170](bugs/170-full-directory-keeps-range-down.md)). Going on without the note would be bug 41 |
| Events and snapshots can be read by other users | They get the modes that the umask gives, like the job's other output. Files with the secret have mode 0600 |
| Seed 340002510 ended with a council that was seated worse than at launch | Two of its five nodes had just been drained, which the check had missed. See [seeds-that-failed](seeds-that-failed.md#a-drain-after-the-storm) |
| Freeing an overwritten table returned 170 of its 420 MB | It did not repeat, in one run. With three million small values, all overwritten, a rank had 413 MiB, and 59 once they were erased; with values of 8 KB, 487 and 59. It had begun with 22 |
| A suspended rank's checks of waits always take its first hop | An unanswered check takes another, like any call. In 22 simulated jobs, 10 s after a rank was cut from all but one other, its wait woke within 50 ms of the put |

## Seen once, in a whole test run

`Networks.ARankThatIsCutOffWithTheRosterOfAnEarlierTryJoinsAsARestart` did not end in 600 s under ASan, and printed nothing. It then passed 96 runs, 48 at a time. It has [since been traced](starved-host.md#a-start-that-hung-under-asan), and fixed.
Its cut is timed by a sleep of one second, but I do not know whether the test or the start hung.

## From the fixes of the known losses

- `users.reference` failed in 2 of 15 runs on crowded cores. In the one that was kept, a `get_many` just after a restore ended `Unavailable` within 1 s. The same commands then passed 60 of 60, here and at 3d83c52e.
- A guest that holds a ledger's claim takes 30 s to close below the floor, as it tries to give the claim back.
- On a list that is thin for lack of room, erases are still acknowledged on fewer than three nodes. The guarantees say so.
- `launch` traces ranks after a SIGTERM. That was not tried under Yama, on processors other than x86-64, or with MPI ranks that exchange messages meanwhile.
- `cases.links.detour_keeps_its_slow_hop` showed bug 2724 in 2 of 9 runs, and in 0 of 8 at 3d83c52e.
- The scoreboard's `flood-768` had calls of 2.2 to 4.2 s at 3d83c52e, on shared cores.

## From the work on blocks and noise

- Some simulated tests pass only with most seeds, so any change in the random numbers can fail them. `SlowPair.LeavesAPlaceForAHealthyWriter` fails with 2 of 30, and `BadLinks.AMachineThatCannotCarryItsLoadLeavesOnce` with [1 of 15](short-freezes.md#a-slow-machine-that-came-back-unmended).

## From the work on benches

- Repair's waits live in `Repair`, which is made anew each time a primary takes the lead back. One that is outbid every few seconds could keep putting off a missing copy. Found by reading.
- `BadLinks.AMachineThatQueuesStays…` failed 3 of 10 other seeds, against none before benches. When a chassis goes silent, going round it nearly doubles the traffic on a nearly full link, which delays the council.
- About one bench seed in 12,000 fails, in [the ways listed](bench-safety.md#seeds). None of those is a loss.
- In one whole run, a paused rank of `restarted_ranks_resume_apart` got `Unknown`, and its message was not kept. That is probably the one that the manual allows for a put during a new life, which the case now accepts. 48 more runs did not show it.
- `holdfast sim noise --nodes 50 --nodes-per-domain 5 --copies 0 --block-megabytes 30 --check-one-in 16 --slow-nodes 2 --slowdown 3 --burst-blocks 8 --calls 1 --processor-slowdown 100 --seconds 25` has a call that is 0.25 to 0.39 s overdue, on seeds 1 and 2, with benches and without. It may be a way to study calls that pass 2 s.

## From the fixes of jobs, clients and the odds

| Part | Lead |
|---|---|
| Checkpoints | By reading, a reset that takes a checkpoint's record makes a resume return None, with no `Lost`. An interrupted write that has no ticket can still land late |
| Snapshots | A copy of a chain's series by `cp -r DIR/*` lacks the hidden claim, and went back unasked, in one run |
| Zarr | By reading, a race to make an array of format 2 may pair one writer's `.zarray` with the other's `.zattrs`. Zarr 3.4.1 stores a repaired document by a plain put |
| `launch` | After `scancel --signal=TERM`, an ensemble's store finished, and its members were restarted against it for at least 35 s, once here and once at f119590d. Killing a member's `slurmstepd` left `srun` waiting for 90 s |
| `run` | If two of three ranks are killed during a restore, `--respawn` restarts them without progress. By reading, `holdfast snapshot ""` saves in the series |
| Repair | A rank that kept crashing left 2 of 8 ranges at three copies for 75 s, in one run |
| Thin ranks | By reading, `open` needs a new view, so it may wait while the council has no majority. Guests of a large job with a rendezvous may lose it as thin ranks did (bug 5417) |
| Ledger | By reading, new tasks may wait 60 s in each view while repair is stuck |
| Blocks | A run with values of up to 32 MB could not store its first values at a load average of 54. Not traced |
