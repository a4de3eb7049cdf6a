# Fault tests that had been eased

A fault test that fails should change the system, not the test. Several were eased all the same while 0.6.0 was built. A model that had written none of them judged each one.
A strict form that passes was restored, and one that fails is kept as an expected failure. Counts of seeds are simulated.

| Test | How it was eased | The strict form | Verdict |
|---|---|---|---|
| `LossyNodesLeaveAsSoonWhereAllRanksWaitForCores` | Each lossy node only had to be suspended at some time | Exactly those nodes are out after 4 s, in 96 of 100 seeds and in CI's three. The weak form had passed 97 | Restored. The first form was never committed, so this one follows the test's name |
| `AMachineWhoseShortQueueOverflowsStays` | Its queue grew from 10 to 20 ms | Fails 30 of 30 seeds. The eased one fails 5, none of them CI's | An expected failure: [bug 1852](bugs/1852-short-queue-suspends-half-speed-machine.md) |
| `ANodeWhosePortIsOnlyFullIsNotSuspended` | The other nodes were slowed too | Fails 30 of 30 seeds | The old test was wrong once [slow nodes](slow-nodes.md) had to go, as its node had a thirtieth of the others' speed. `AFullPortIsTakenFor...` has the old fault and the count of path tests. It now demands exactly one suspension, which holds in 100 of 100 seeds |
| `AMachineThatQueuesAndDropsStays...` | Its loss of 15% was taken out | Fails 30 of 30 seeds | Wrong for the same reason. `AMachineThatKeepsDropping...` has the old fault and limits, and demands the new outcome |
| `coded_errors_in_trouble`, `coded_last_snapshot` | All shaping ended after 8 s | Fails 4 of 5 runs on 10 Mbit/s, and 1 of 5 on 8 | Links of 100 Mbit/s last to the end again. The slower ones do in two scenarios that are expected to fail: [bug 1854](bugs/1854-coded-endings-crawl-on-slow-links.md) |
| `silence_during_drain_stops_ranges` | It lost its mark, but passes only because its drain is now refused | With `--force`, fails 10 of 10 runs | An expected failure: [bug 1853](bugs/1853-silence-during-forced-drain.md). A drain of eight nodes down to six needs no force, and outlived a silent chassis in 12 of 12 runs |
| `large_job_no_fallback` | Its program got `retry_for` | Not run | The old test was wrong. Its program exits on `Unknown`, which any put may return. The case is about `open`, whose limit and verdict are unchanged |
| `RepairIsWide` | 20 nodes rebuild a lost one, not at least 27 | Cannot pass | The old bound was wrong for [crews](crews.md), which have only 20 other nodes. That is a real cost of the design. The test demands all 20, and its bound on the fullest node fell from 1.4 to 1.1 |
| `Table.TakesLittleMoreMemory...` | It rightly stopped counting about 1,600 KiB of code, but its limit fell by only 910 | Allows 6,592 KiB beyond the budget | Restored. The table took 6,556 KiB in all of 150 runs with ctest's arguments, and 6,500 to 6,584 in 100 runs with others |

Four later changes were checked in the same way, and accepted. Overload seeds allow a mended node its probation of 20 s. The simulated user runs `recover` if a block's committed value is lost, even with an erase under way.
A lone node whose two ranks wait 92% of the time may be suspended. And the faults of `LoneWriter.NoFaultAroundTheChange...` now strike at events instead of times, still twice before the change and twice after it.

The simulator's changes for bugs 1746 and 1747 were checked too. One would have excused a `Lost` that follows from dropping a committed block too early, so it was accepted only for blocks that were not dropped.
Its seed later stopped reaching that race, which `LostUnderOverwrite` now scripts. That tests the check's rule, but no client gets `Lost` in it.

Two of the checker's own scenarios changed after they had failed: `weak_lossy_nodes` and `weak_node_returns` now give each node a network card, as real nodes have. The first form of the former is kept as `lossy_on_one_card` ([bug 1855](bugs/1855-lossy-node-stays-on-shared-card.md)).

## Cases whose set-up had a race

| Case | What happened | Change |
|---|---|---|
| `reset_erases_rewritten_block` | The slow link that stretches the rewrite got the primary suspended first, in 2 of 10 crowded runs. At 1a94ae0c it was suspended too, but only afterwards. The block, which had lost seven keepers, is then lost | Beginning such a run again hid [bug 3040](bugs/3040-suspended-primary-loses-rewritten-block.md), and was undone. The set-up now repeats late puts, and waits until the block is coded, and then gathered |
| `full_job_drops_firewalled_holders` | Its first put, of 32 MB, missed its deadline in 30 of 30 runs beside 30 busy processes on three cores. No fault had begun | The put is repeated |
| `two_slow_nodes_vouch_for_each_other` | It missed a return that was announced together with another node's | It matches that too, which is stricter |
| `item_of_replaced_array_is_invalid` | The reader came just after the `del`, and died of a right `KeyError` | That error is allowed |

## A second audit

A review of 1a94ae0c listed 23 changes of fault tests, among them those above. Another model, which had written none of them, went through the list at 20cf70d3.
For the simulator it put each old check back in a scratch build. Counts of seeds are simulated. Real processes ran on two crowded cores, once unless a count is given.

| Test and change | What was run | Verdict |
|---|---|---|
| c2217eb2: no client reads a lost block under its overwrite | The new `LostUnderOverwrite.AGetEndsLostWhileTheOverwriteIsUncommitted` | As strict again: a client gets `Lost`, and then the new value |
| fb0dfc8d: the last strike waits until nobody is suspended | The old strike, on its seed and 3,000 others: no council died | The new `StrikeBesideSuspension` takes a domain beside a suspended node in 22 ways, and demands the council and every key. The excuse for a truly lost block is right |
| 9f9d8827: `LoneWriter` strikes at events | Passes; read the change | As strict |
| ff00a38f: the Fortran case was deleted | It is back, and shows its fault | Expected to fail: [bug 935](bugs/935-fortran-deferred-length-section.md) |
| b36363ef: tests of inferred lives were deleted | Nothing, as such puts are refused | No strict form exists |
| Five `LargeArray` tests of void commits | All of `LargeArray` passes | The old ones demanded what [bug 804](bugs/804-void-head-wakes-waiters.md) was. `AHeadAlwaysHasItsChunksAndNoOthersStay` forbids a void head |
| 1471c1d9: the drain is refused | Both that case and the forced one pass | The strict form passes, since bug 1853 was fixed |
| 78c7fa4f: slow links end after 8 s | Both eased forms pass. `slow_hand_over` failed 2 of 2 runs, and `slow_last_snapshot` 2 of 4 | Expected to fail: [bug 1854](bugs/1854-coded-endings-crawl-on-slow-links.md). The second is now in ctest too |
| A queue of 20 ms, not 10 | Both forms | The strict one is expected to fail: [bug 1852](bugs/1852-short-queue-suspends-half-speed-machine.md) |
| A full port, and a machine that drops | Their successors pass | Those have the old faults. The old outcome contradicts [slow nodes](slow-nodes.md), so it is not restored |
| `RepairIsWide` | Passes | 27 cannot hold in a crew of 21 nodes. It demands all that there are |
| 7522a142, e3115110 | Both pass | Restored earlier |
| f6530bca: `large_job_no_fallback` got `retry_for` | The form without it passes | Its verdict on `open` is the same. `retry_for` stays, as `Unknown` is a right answer to a put |
| c00134e0, 20ab33b3, f8bfe450: overload seeds | 400 seeds each way. A return within 10 s fails no further seed. Allowing no suspension fails one more, 252. Seed 316 fails in every form ([bug 116](bugs/116-overload-suspends-or-leaves-unknown.md)) | Looser, and kept: a minority at a quarter of the speed is meant to be suspended, and to serve its probation. Healthy ranks get no excuse |
| bdd7228a: coded seeds repair up to 15 times faster | 1,000 coded seeds at the old rate, with the old patience. One fails, and at either rate: [bug 3080](bugs/3080-fill-ends-below-floor.md) | **Restored** |
| 7794c7c9, 32fc842c, ff1677eb: one more excuse each | 3,000 seeds without the three excuses: none needed one | Kept. They cover only ranges whose old values the user accepted, the sure rows of a stripe that a later primary has replaced, and a wait within the same 30 s |
| 8528f32f: a leaver that a full rank holds is excused | The same seeds without it: one fails, 10^15 + 950 | Looser, and kept. To let that leaver go would leave a block unsafe |
| a5211f64: two cases were restored | Both pass | The second still catches its writer by chance. `AHeadAlwaysHasItsChunksAndNoOthersStay` needs none |
| d782e025 | See below. `void_head_wakes_waiters_after_an_erase` passes | As strict again |
| 753e3ca2, d6c5f966, 787c9b76: cases share cores | Nothing | No limit or workload changed, but a crowded case can miss its race. `tests/cases/run.py` gives one four cores when it is run by hand. **Not restored in CI** |
| bec35080, ecea493d, 94b03f33, 485e7a13 | Nothing | The review found them as strict, and they were not checked again |
| `ASettleThatABatchHasNoTimeFor...` got `retry_for` | Passes. The change is 6aead63a | As strict: it still asserts that the batch ran out of time before the settle |
| 6ea51082: a lighter load on 4,096 processes | Nothing, as it needs many machines | **Not restored.** The README gives the load that failed. [Bug 1956](bugs/1956-full-job-stalls-for-seconds.md) is open, with a stand-in on one machine |
| A card for each weak node | Both pass. The first form was run too | It is expected to fail in some runs: [bug 1855](bugs/1855-lossy-node-stays-on-shared-card.md) |

### Faults at a model's last step

`restarted_ranks_resume_apart` once failed in CI. Its last step was then made to wait for the faults to end, and its ranks to close. The old form passed 3 of 3 runs, as its faults strike at fixed times.

`ranks_end_apart_after_late_faults` has one rank kill itself and another stop itself: before the last step, after their last parts, and when they are done. It passed 6 of 6 runs, all at once.
With `close` taken out, as in the old form, those two ranks gave no answer and the other three had the right bits. That fits the commit's account: `resume_all` waits for ranks that have neither called it nor closed, as its header says.

### Four checks that were too loose

| Check | It accepted | Now |
|---|---|---|
| `support/promised.py` | Any breach of a scenario as the known one, and any unreadable key beside it | A case may name the words of its breach, and every breach must match. An audit is excused only if it never began |
| `support/side_store.py` | All but the side store's data, so also an empty store or a hang | The job has its own data, or is refused for that reason while a snapshot still has the data. Both cases fail at 1a94ae0c |
| The ensemble's simulation | Any `invalid_argument`, if the latest step was two higher | Only that refusal, and only if two higher steps are whole. Some seed must reach it |
| `erasure_test` | Any digest but 0 | A newly drawn one above the right checksum. Where none is drawn, the same one |

Some cases are [not judged on a starved host](starved-host.md#cases-that-need-their-cores), which is an easing too.
