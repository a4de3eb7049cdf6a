# Uploads, commits, and one line for each node

Replaces the nodes' turns and the rests of puts in [busy-processors.md](busy-processors.md), and most rules of [bursts-on-busy-processors.md](bursts-on-busy-processors.md).
The work is not finished: [what is left](#what-is-left) is at the end.

Figures are from real processes unless marked simulated. They ran on two or four cores of a crowded machine, and each figure is one run. "Before" is 3d83c52e.
The last change was [two rules for busy processors](#a-crowded-crew-is-no-better). Only the flood of 59 MB/s, the burst of 8.6 s and the figures marked "final" or "as built" include it.

## The problem

Bursts of blocks collapsed for two reasons.

1. **A transfer ended with its call.** On busy processors a scatter needs 3 to 4 s, and a try has about one. So a burst copied each block 5 to 15 times ([bug 2112](bugs/2112-burst-beside-repair-starves-blocks.md)).
2. **Nothing bounded a node's blocks under way.** They shared its link, and were all late together ([bug 3760](bugs/3760-flood-of-blocks-collapses.md)).

A prototype with switches showed that each change alone ends only one of the two collapses:

| Prototype | 240 blocks on busy processors, s | Small calls that failed | Flood of 192 writers, MB/s |
|---|---|---|---|
| Before | 20, 39, 57, 106 | 16 to 6,586 | 11 |
| A line, but transfers end with their calls | 46 | 2,181 | 59 |
| Transfers outlast their calls, but no line | 15 | 1,944 | 0 |
| Both | 18, 31 | 22, 10 | |
| Both, with windows set by hand | 12, 12, 14, 15 | 0 | 70 |

Its late calls ended `Unknown`, and some took 2.5 s.

## The design, as built

### A put is an upload and a commit

| Step | Rule | Where |
|---|---|---|
| Upload | It brings the block to its keepers or holders, as a block's write did. The primary then keeps it aside instead of ordering it, and says `kUploaded` | `peer/block_uploads`, `replication/ready_uploads` |
| Commit | A small write that names the upload. It is sent only while a call waits, with time to hear the answer. It passes the gate, and goes straight to the primary | `peer/origin_uploads` |
| The call runs out of time | Before its commit it ends `Unavailable`, which is certain. The upload goes on for 2 s | `BlockUploads::advance_idle` |
| Repeat | It finds the upload by its key, compares the bytes, and renews it. The caller does not copy its value again | `BlockUploads::add`, `CallSource::recall` |
| Another put | The upload is dropped at once if its caller puts other bytes under the key, or has only one call at a time and puts anything else | `BlockUploads::replace_earlier_puts` |

The same steps serve blocks that the origin codes, blocks that the primary codes, whole copies, and the puts that a gateway makes for its guests.

Why it is safe:

- An upload has a write number of its own, and the only log entry that this number can get is its cancellation. So no upload takes effect by itself, whatever becomes of its caller.
- An upload gives its value to one commit at most, so no stripe's head is ordered twice.
- A condition is judged at the commit. So is the stripe's safety, in the primary's view of that moment.
- A new generation drops all uploads. A commit that finds none is cancelled in the log, and the origin uploads again.
- An upload that would conflict is not sent on to keepers or holders. If its commit no longer conflicts, that is cancelled too.
- The primary cancels an upload 2 s after its last call's deadline, when its origin is gone, or when no call waits for it and a keeper lacks room.
- The origin charges an idle upload to its memory account: as bytes under way while it moves, and as a cache after that.

### A get's gather outlasts its call

`peer/block_downloads` keeps a gather for 2 s after its last call. A repeat reads the head again, and uses the gather only if the head names the same stripe. So no answer is older than its call.
The pull of a whole block still ends with its call, and the receiver keeps its pieces, as before.

### The node's line

`pacing/node_line` has one line for each direction. Each rank posts its part on its board, reads the others', and wakes the rank whose turn has come. No rank is in charge.

| Rule | Reason |
|---|---|
| The oldest block goes first, and a repeat keeps its age | No key starves |
| The allowance is the bytes that the node has moved lately: a sum that fades in 0.4 s plus 8 round trips, and at least 1 MiB | Blocks then take about that long at any speed, with no window set by hand |
| Only a block's remaining bytes count, and at most two thirds of the allowance | The next block begins before the link idles, and a small block does not wait for a huge one |
| A block that has not moved for about 0.4 s does not count | It waits for its primary or keepers, and must not hold up its node |
| A block older than 1.6 s counts only against blocks for the same crew, for up to two crews | A slow crew holds up nobody else. If more are slow, the node itself is the likelier cause |
| A first try that has waited, and would be late, ends `Unavailable` at once | A caller that never repeats would waste the link |
| A rank's part lapses after 2 s, or when the rank is dead or suspended | A stopped rank holds up no other |

Pulls of whole blocks join the line only on busy processors, or as first tries in an overload.

### Where this differs from the plan

| Plan | Built | Why |
|---|---|---|
| An upload has no write number | It has one | Staging, room, retries and cancellation then work as they did, for all three routes. It costs one more round trip |
| An upload is dropped 2 s after its last call | Its transfer ends then, but the origin keeps the value for up to 30 s, if memory is free | Puts that are repeated after a longer pause went on from the bytes that had arrived, and still do |
| A caller without a turn has copied nothing | It has copied its value once | Not built yet |
| Half a second of bytes | 0.4 s | Chosen in the simulator, with the next row |
| Windows are fed with the kernel's round trip | Blocks' windows aim for a delay that is 1.4 times as long, unless processors are busy. They forget their size after 1 s of rest | See [the windows](#the-windows) |
| Pacing leaves `Context` first | It has not | The new parts needed nothing added to it |

## What it gains

48 ranks on 12 links of 100 Mbit/s put blocks of 4 MiB. Plain TCP carries the same fragments at 83 to 88 MB/s of values.

| | Before | Now | Target |
|---|---|---|---|
| Flood of 192 writers that repeat nothing, MB/s | 20 | 65, 59 | 80% of TCP: **missed**, 71 to 77% |
| Bytes on the links for each that is stored | 4.5 | 1.8, 1.9 | TCP has 1.65 |
| Flood of 768 writers, MB/s | 7, in an earlier series | 55 | **Missed**, 64% |
| `flood_of_blocks_collapses`: 12 writers; 96 writers, MB/s | 64; 4 | 72; 70, and 67; 58 | |
| A burst that repeats its puts, over TCP's time | 9.3 s, 1.35 | 8.6 s, 1.24 | 1.2: **missed** |
| Longest call in these | | 1.73 s | 1.9 |

Bug 2112's case has 228 blocks on two busy cores. In the first pair, the two builds ran side by side.

| | Before | Now | Target |
|---|---|---|---|
| The burst, s | 14.8 | 11.5, 16.4, 11.5, 12.2. On the final code 12.6 and 16.9 | 15: **not always** |
| Small calls that failed | 32 | 9, 13, 6, 14. On the final code 9 and 26 | Under 10: **missed** |
| Failed tries of blocks | 1,955 | 1,001 to 1,467 | |
| Slowest small call, s | | 0.8 to 1.2 | |

All six runs passed. A second run of the old build could not be set up, as the cores were too busy.
One run of an earlier form shared its cores with two other cases, and showed the fault: 42 s, and a call of 2.59 s. It was not traced.

The same load without deaths, on the first form of the line:

| | Before | First form |
|---|---|---|
| Puts: s; failed small calls; their mean, ms | 10.9; 4; 87 | 9.6; 3; 77 |
| Gets: the same | 4.8; 26; 172 | 4.7; 0; 63 |

[Bug 2114](bugs/2114-weak-node-cannot-put-while-all-read.md)'s case, in two pairs of runs side by side. Both builds passed both.

| | Before | Now |
|---|---|---|
| Longest stall of the weak node's puts, s | 9.0, 9.2 | 5.9, 7.4 |
| Of the other nodes' puts | 3.5, 10.9 | 5.9, 6.3 |
| Of reads | 7.2, 7.4 | **10.7, 8.7** |
| Small calls that failed | 401, 2,578 | 2, 5 |

Calm blocks of 8 MiB cost the same as before, in core-seconds for a GB:

| | Before | Now |
|---|---|---|
| Put of a new key | 3.67, 3.57 | 3.70, 3.51 |
| Overwrite | 2.74, 2.82 | 2.81, 2.68 |
| Get | 0.93, 1.26 | 0.97, 1.21 |

The extra round trip was not measured on a long path, or with blocks of 128 KiB to 1 MiB, where it should show most.

The case of bug 2117 showed its fault in three of five runs, with either build, so that is not fixed. The case of bug 1603 passed three runs of three, but so did the one run of the old build.

### A crowded crew is no better

Simulated: 1,000 ranks put one block each on one crew, as in [crowded-crews.md](crowded-crews.md). The figure is the time, or the blocks that are stored when the run ends. Each is another seed.

| Processors slower by | 100 | 250 | 400 |
|---|---|---|---|
| Before | | 20.8 s, 20.5 s | 27, 19 in 40 s |
| Uploads and the line | 5.0 s | 976 in 40 s; 827 in 30 s | 352 in 30 s |
| Without the range's limit of two writing nodes | 4.5 s | **0** in 30 s | **0** in 30 s |
| With slow blocks counted towards a limit of four nodes | | 967 in 40 s | 236 in 40 s |
| The same, of two | | 27.5 s | |
| No sender is set apart while the receiver waits for a processor | | 18.8 s, 21.0 s, 832 in 40 s | 121 in 40 s |
| None is ever set apart, and windows as before | | 38.5 s | 840 in 40 s |
| **As built:** on busy processors none is set apart, and windows are as before | | **23.2 s, 24.2 s, 28.5 s** | **131, 152 in 40 s** |

So the range's limit must stay: a node's line does not protect a crew from 1,000 nodes. And at 250 times the burst is **a tenth to two fifths slower than before**.
The time follows the number of views: 7 or 8 before, and 22 to 50 now. The crew's nodes are suspended for silence again and again, and each new generation drops their uploads. Why they fall silent more often was not traced.

## The windows

The first line stored under half of what the links carry when blocks were small. A piece passes its coder's window and its keeper's. The keeper's window shrank for the queue at the coder, which it cannot shorten.
Simulated floods on 12 nodes of 100 Mbit/s, as shares of the links:

| Size at which a window aims for the least delay | 256 KiB | 1 MiB | 4 MiB | Small calls, ms |
|---|---|---|---|---|
| 2 MiB, as before | 0.75 | 0.60 | 0.77 | 47 |
| **4 MiB** | 0.81 | 0.66 | 0.80 | 57 |
| 8 MiB | 0.85 | 0.72 | 0.84 | 69 |

With 8 MiB, two simulated tests failed, of last copies and of a narrow link, and the real flood gained nothing: 65 MB/s either way.
A least window of 128 KiB gave 0.69 to 0.75 at 1 MiB, but that is a window set by hand. Hurrying late blocks made it worse.

Other simulated figures: floods of 4 MiB from 1, 4 and 16 threads a rank store 0.82, 0.78 and 0.81. A flood of coded gets of 2,000 keys gets 0.76.
A flood of gets of whole blocks gets 0.39 with no line, 0.62 always in line, and 0.72 with the rule above. Always in line, a burst of them took 8.7 s where its test allows 6.9.

## What was deleted, and what could not be

Deleted: `peer/node_turns`, a rank's `BlockWindow` and `FailedPuts`, the rests of puts, `Loop::await_turn`, `kBlock` in `CallGate`, `Scatters::keep_unfinished` and `is_worth_resuming`.
Guests still use the window and `FailedPuts` on the way to their gateway, so those moved to `guest/`. The gates of the origin and of hops moved to `pacing/`.
`src/` still grew by about 1,150 lines. The plan was to delete 1,000, and about 780 went.

The others were switched off in two groups, for the 138 simulated tests of blocks. They were not tried one at a time.

| Switched off | Tests that then failed |
|---|---|
| The range's turns and recalls, setting slow senders apart, `read_shedder` | `SlowPair.GivesUpMemory…`, `SlowPair.LeavesAPlace…`, `WeakKeeper.ItsOwnPuts…` |
| `must_hurry`, `Triage` in gathers and the receiver, `CodedWrites::failed_` | `LargeCalls.DoNotYieldToACopy…`, `SlowPair.LeavesAPlace…` |

`SlowPair.LeavesAPlace…` also fails with some seeds before this change, so it is weak evidence. Without setting senders apart, the real flood stored 61 MB/s instead of 65.
`turn_to_copies` stays, as the caller in bug 1603 does not repeat its put.

## Mistakes

- I cancelled an upload when the view called its origin dead. That also hit live ranks behind a firewall. The test is now `View::is_gone`.
- The class was first called `Uploads`, as one in `recipes/` is. It linked, and crashed.
- I counted a whole block as half done when its bytes had left the origin. A simulated burst then took 1.34 times its lower bound, and takes 1.20 now.
- I took a failing test of last copies for bad luck with its seed. It was [bug 3740](bugs/3740-failed-rewrite-drops-last-copy.md), which is older than this work.
- I expected the slow crew to suffer from long uploads that outlast their turns. Counting those gained little.

## Tests

New: `tests/sim/uploads_test.cpp` and `cases.overload.flood_of_blocks_collapses`. The case fails before this change, and passes now, also with `--control`.
The new simulated tests were not run against the old code, and no second reader has seen any of this.

| Run | Code | Result |
|---|---|---|
| All 687 simulated tests | Final | One fails, see below |
| 1,103 seeds: ordinary, coded, combined and full | Final | No violation |
| 2,404 seeds, with scarce ones too | Without the two rules for busy processors, and the fix of bug 3740 | No violation |
| 775 unit tests of 14 folders | The same | All pass. Those of `flow` and `transfer` pass on the final code too |
| 22 cases of overload, and 85 of coding, memory, guests, calls and links | An earlier form | None fails but those marked as expected to |
| The 85 again, 14 at a time on four cores of a machine with a load over 300 | Final | Seven fail, see below |

**`Seeds/BadLinks.AMachineWhoseShortQueueOverflowsStays/2` fails.** The old code fails that test in one or two of 24 seeds too. It was not traced, and its seed was not changed.

The seven cases were run again, with less beside them, to tell crowding from a fault. They need a run on a quiet machine.

| Case | Crowded | Again |
|---|---|---|
| `queue_refuses_calls_in_calm_job` | Most puts refused | Passed. Crowded, both builds fail five runs of five |
| `no_memory_loses_keys` | 25 of 120 gets of 2 MiB in one batch ended `Unavailable`, in a safe job | Passed six times, and the old build five |
| `put_hangs_when_other_ranks_finish` | Did not end: one rank gave no answer, and a put ended `Unavailable` after 35 s | Passed |
| `cut_link_fails_gets_in_safe_job` | Could not be set up | **Failed**, with the whole job unavailable. Then both builds passed on two cores each |
| `guests_scan_floods_its_link`, `node_without_dials_either_way_fails_puts` | Could not be set up | Passed |
| `node_without_dials_keeps_some_values_unreadable` | Could not be set up | Shows its known fault, as before |

Not run: sanitizers, the other cases, the tests of the bindings, commands and users, mypy, and any job on several machines or of 16,000 ranks. clang-tidy read only the five new sources and `primary.cpp`.

## What is left

Before this is merged:

1. Trace the failing test of `BadLinks`.
2. Run the whole CI on a quiet machine, with sanitizers. Look first at `put_hangs_when_other_ranks_finish` and `no_memory_loses_keys`.
3. Have a second reader check the safety rules above, and the changed tests, under faults and load.
4. Find why a crowded crew's nodes are suspended more often. Give `tests/sim/crowded_crew_test.cpp` 1,000 ranks and a slowdown of 250 to see it. Try counting slow blocks towards two nodes, together with the rules as built.
5. Simulate 16,000 ranks, with `holdfast sim --scale --burst`.
6. Measure blocks of 128 KiB to 1 MiB and of 64 MiB, guests, uneven nodes, and links that are ten times slower or faster.

To reach the targets:

7. Put the primaries' gathers and the rewrites in the line. A flood of gets of 400 hot keys still gets only 0.06 to 0.12 of the links (simulated; [bug 3742](bugs/3742-flood-of-gets-of-hot-blocks-collapses.md)).
8. Let a caller wait for its turn before it copies. Each of a flood's writers now copies a block that is then turned away, which is the likely loss with 768 of them.
9. Let a primary or keeper say that a block must wait. The line now infers that from 0.4 s without progress.
10. When the origin codes, send the commit with its report of the scatter. That saves the extra round trip.
11. Make the way from a guest to its gateway outlast the call too, and delete `guest/failed_puts` and `guest/block_window`. A guest's commit that a failover cancels ends `Unavailable`, where a rank's uploads again.
12. Delete the rest, one rule at a time and by measurement: recalls in `block_room`, setting senders apart, `read_shedder`, `coding/pace` with `turn_to_copies`, `CodedWrites::failed_`, most of `kept_blocks`, `Triage` in gathers and the receiver, and `must_hurry`.
13. Move the pacing in `flow/` and `Context` to `pacing/`.
14. Remove the marks from the cases of bugs 2112, 2114, 1953 and 1603 after three passes of three on the final code. Bugs 2117 and 3061 still show, and need more than this design.
