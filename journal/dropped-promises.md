# Promises that the manual had dropped or weakened

## The problem

[The rewrite](manual.md) cut the manual to a third, and left out what seemed to describe only the inside. A model that compared it with that of b9d89b05 found 14 groups of promises gone,
and 16 promises weaker. Released programs rely on them, and testers who read only the new manual did not try them.

Each was compared with the code and the tests **by reading; nothing was run for this entry**. What holds went back as a sentence on the page of its subject.
One page of old promises would have been quicker to write, but nobody would look there.

## Stated again

"None" means that no test was found. The source that was read is named instead. A test shows the behaviour; the times were checked against the code's constants.

| Page | Promise | Test |
|---|---|---|
| startup | Files with the secret have mode 0600 | `bootstrap.Start.ManyRanksShareOnePrivateFile` |
| | The secret is proved both ways first (already back) | `runtime.LinkPair.StrangersAreDroppedAndKeepNobodyOut`, `runtime.LinkPair.AReplayedHandshakeDeliversNothing` |
| | A lost `holdfast.job` is restored in 3 s | `bootstrap.OneJob.ARecordThatIsDeletedOrDamagedIsWrittenAgain` |
| | Of rival starts, one launches | `bootstrap.OneJob.OfProcessesThatOpenAsTheOnlyRankOneGetsAStore` |
| | Under 5,000 opens a second | `bootstrap.OneJob.ARankOfALargeJobSeldomLooksForRankZero` |
| | A rank survives `dlclose` | `test_a_plug_in_that_is_unloaded_with_its_store_open` |
| | A forked child has no sockets | `rank.Process.AForkedChildGetsAnErrorAndKeepsNoSocket` |
| | `pthread_cancel` acts in 0.1 s | `test_a_cancelled_thread_leaves_its_rank_whole` |
| | A killed job's guest gets `Closed` | `test_a_guest_gets_closed_once_every_rank_was_killed` |
| | A silent guest is disconnected, and reconnects | `test_stopped_guests_keep_within_it_and_hold_up_no_other` |
| recovery | A restart replaces no rank that counts | `cases.startup.duplicate_replaces_live_rank` |
| | Nor does it weaken the job | `sim.Spares.OneInANewChassisTakesOnlyItsShare`, `cases.recovery.restart_raises_floor_beyond_job` |
| | A chassis restarts at once | `bootstrap.Restart.AWholeChassisAtOnceOnHostsThatAreNewToTheJob` |
| | No timeout, interruption, silence or refusal takes a rank's copies | `test_a_second_close_waits_for_the_hand_over`, `test_ctrl_c_does_not_make_a_rank_drop_its_copies`, `membership.Close.WaitsThroughACutOfAnyLength`, `membership.Close.TakesNoRefusalForADeath` |
| | `quick_exit` leaves | `test_programs_that_fail_in_each_way` |
| | A rank left behind gets `Closed` | `membership.Close.EndsForARankThatWakesAfterTheOthersHaveGone` |
| | Reset connections reopen | The scenarios in `tests/promises/scenarios/blocks.py` and `buffers.py` |
| settings | A full store takes what needs no more room | `sim.Coding.AFullStoreTakesOverwritesAndHasRoomRightAfterAnErase`, `cases.memory.full_store_refuses_smaller_value` |
| | Closing idle links loses nothing | `runtime.LinkStar.MorePeersThanDescriptorsLoseNoMessage` |
| api | A flooded or down range delays only its own calls | `peer.Unanswered.ASilentRangeHoldsBackOnlyItsOwnCalls` |
| | Excess waits affect no other call | None: `src/guest/guest_calls.cpp` |
| ensembles | An array read is never older | `tests/promises/ensemble_checks.py` |
| | A failure after the effect is `Unknown` | `cases.arrays.erase_array_ends_full_but_erases`, `cases.arrays.drained_erase_array_ends_closed_but_erases` |
| | Beside `erase_prefix` an array stays whole or goes | `recipes.LargeArray.AnEraseOfItsPrefixLeavesAllOfItOrNone` |
| | `retire` works in a full store | `cases.coordination.retire_fails_in_full_store` |
| | A dead guest that watched is succeeded in 16 s | `sim.LedgerWatchers.OneThatGaveUpInAnErrorIsSucceededWhenItsSeatsExpire`, which has the same expiry but no guest |
| checkpoints | Readers disturb nobody, and a pause is no restart | `recipes.CheckpointLives.OneLifeIsNeverDisturbedByAPoller`, `recipes.CheckpointLives.NamedLivesKeepEveryPromiseWhateverTheProgramDoes` |
| snapshots | Snapshots and events follow the umask | None: `src/runtime/descriptor.cpp` |
| | The last snapshot outlives its saver | `cases.snapshots.saver_leaves_no_last_snapshot`, `membership.LastSnapshot.ItIsOwedThoughTheLastRankLeavesAndTheLowestDies` |
| | It outlives an exited council | `cases.snapshots.one_death_after_leaves_loses_last_snapshot` |
| | Another node saves if a disk hangs | `cases.snapshots.savers_own_disk_hangs` |
| | New versions exceed all saved ones | `snapshot.RealSnapshot.RestoresAtOtherSizesAndVersionsNeverGoBack` |
| command | A drain gives writes 2 s | `cases.leaving.drain_leaves_write_unknown` |
| | It covers paused ranks, and is safe beside others | `cases.leaving.drained_paused_node_comes_back`, `cases.leaving.concurrent_drains` |
| | `run` fails a start that has lost a rank | `test_run_ends_a_start_that_has_lost_a_rank` |
| | Ctrl-C reaches all ranks, and kills after 5 s | None: `stop` in `cli/run.cpp` |
| | `events` ignores `HOLDFAST_LOG` | `test_events_outlive_the_job`, whose ranks have it off |
| | `demo` and `bench` exit with 1 on a wrong answer | `harness.Client.NoticesEachKindOfWrongAnswer`. None for the exit codes: `cli/demo.cpp`, `harness/bench/run.cpp` |

## Not stated again, as they do not hold

| Promise | Today |
|---|---|
| A slow link delays only its own calls | Open bugs [2117](bugs/2117-path-that-slows-under-blocks-stalls-small-calls.md), [1952](bugs/1952-first-block-fills-a-slow-path-twice.md) and [3440](bugs/3440-slow-keeper-closes-coders-window.md) |
| A range with no room for a copy serves reads and erases | It usually does (`sim.NoRoom.KeysAreReadAndErasedButNotStoredOnTooFewNodes`), but not in open bugs [2131](bugs/2131-reserve-without-memory-is-not-read.md) and [2133](bugs/2133-block-in-tail-keeps-full-range-down.md) |
| A node that loses a quarter of its packets is suspended in 3 to 5 s | It must also do under a third of what a peer can, as [loss alone convicted healthy nodes](lossy-nodes.md). The tests that were read lose 30% or more. On a shared card it can stay even then: open bug [1855](bugs/1855-lossy-node-stays-on-shared-card.md) |
| Opening a ledger writes one key | The first opening writes 17 to 1,025, [so that an erasure differs from a reset](ledger-keys.md): open bug [3020](bugs/3020-opening-a-ledger-writes-many-keys.md) |

## The weakened ones

The changelog of 0.6.0 now has each with its reason, under "Narrower promises". These need more than that:

| Promise | Today |
|---|---|
| A call with `retry_for` cannot starve | Runs had broken it when the rewrite dropped it. Open bugs [1541](bugs/1541-repeated-call-starves-on-a-busy-rank.md), [1060](bugs/1060-overload-collapses-with-weak-machines.md) and [114](bugs/114-far-above-capacity.md) |
| 64 MiB needs 0.4 Gbit/s | Weakened for coding, which failed a run. Open bug [1603](bugs/1603-large-coded-puts-miss-their-deadline.md) |
| A node short of processor time is given longer | [Changed on purpose](starved-machines.md). The case of half speed is open bug [1852](bugs/1852-short-queue-suspends-half-speed-machine.md) |
| Repair leaves calls half a link | Lowered in 5f89a064, with the [fix of starving calls](calls-beside-a-fill.md). No open bug covers it |
| Data outlives one node fewer than its copies | True of values that are not coded, and stated again for those |
| `--reset-lost` never makes a chunk absent | Holds for Zarr too, and its page says so: `cases.zarr.chunk_lost_to_reset_reads_as_fill_value` |
| A down range delays only its own calls | Never weakened. The exception for `retry_for` was already in overload.md at b9d89b05, among its limits. Both are stated again |

## Since 1a94ae0c

The difference of `docs/` and `include/` showed more limits that fixes had added. The changelog has each with its reason.
The users' pages were also compared with the bugs' statuses. The fixes had already removed their own warnings, and no other was found to be needless.
