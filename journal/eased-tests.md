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

## Three cases whose set-up had a race

| Case | What happened | Change |
|---|---|---|
| `reset_erases_rewritten_block` | The slow link that stretches the rewrite got the primary suspended first, in 2 of 10 crowded runs. At 1a94ae0c it was suspended too, but only afterwards. The block, which had lost seven keepers, is then lost | Such a set-up begins again with a new job. The verdict is the same |
| `two_slow_nodes_vouch_for_each_other` | It missed a return that was announced together with another node's | It matches that too, which is stricter |
| `item_of_replaced_array_is_invalid` | The reader came just after the `del`, and died of a right `KeyError` | That error is allowed |
