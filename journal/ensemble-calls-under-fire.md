# Arrays, failed tasks and named lives, checked from outside

A model that wrote none of the code tried to break the guarded put of arrays, the ledger's failed tasks and the new checkpoints, on real processes.
It found no loss and no wrong value, and two faults of the ledger: [1170](bugs/1170-cut-off-guests-fail-a-task.md) and [1171](bugs/1171-slow-crash-gets-a-third-owner.md).
Everything ran on three cores, often beside a build.

## The promises

| Of | Checked in the record |
|---|---|
| Arrays | A read is whole, and no older than an acknowledged put or an earlier read. It is absent only after an erase. A refused put is never read. No chunks stay at the end |
| The ledger | `finish` is true at most once, and once more after a reset. A loop ends only when each task has a winner, whose result is the one read. Nothing is claimed after `retire`. A task fails only if two of its owners were killed |
| Checkpoints | A step's parts are exact and of one life, whose ranks got the same step and list. `latest` never goes back, and covers every step whose puts were all acknowledged. Kept steps can be read. Steps are saved again after the faults |

## Recorded runs

Ten ranks in network namespaces and two guests used all three at once, half of them without `retry_for`. Each call was logged before and after.
A fault hit one or two nodes for 0.5 to 7 s, and killed ranks were restarted. Halfway, the job was saved under load, killed, and restored on eight ranks. The record was checked across the restore.

| Run | Calls | Kills | Pauses | Cuts | Also |
|---|---|---|---|---|---|
| 1 | 70,031 | 2 | 4 | 3 | |
| 2 | 11,964 | 2 of guests | 0 | 2 | Saved by b9d89b05 with inferred lives; a reset |
| 3 | 35,694 | 2 | 3 | 1 | Filled 5 times |
| 4 | 46,651 | 3 | 6 | 2 | A reset |
| 5 | 52,617 | 8 | 2 | 2 | Filled 6 times |
| 6 | 6,875 | 5 | 3 | 7 | Arrays only |
| 7 | 27,651 | 1, and 2 of guests | 2 | 2 | Saved by b9d89b05 with named lives |
| 8 | 37,191 | 4 | 0 | 3 | Filled 3 times; a reset |
| 9 | 33,934 | 9 | 4 | 0 | |

Runs 4 to 8 had ranges that serve before they are copied. Runs 6 to 8 were of 9c3e1b29, and run 9 of 1ee12454, with both fixes.

Only run 2 was flagged. 38 reports were b9d89b05's own `None` for a retired result. One was a step that the reset had broken and a later life saved again.
The checker had told the two saves apart by the time of the read. It now goes by their writers, and demands that the old save is never read after the new. It rejected each of five doctored records.

## Single scenarios

| Scenario | Result |
|---|---|
| A task that kills its rank or node, on 5 to 64 ranks; then `retry_failed`, a restore, and a cure | Set aside, and the data intact. With 8 nodes of 8 ranks it took a third node in 2 of 7 runs, and in 0 of 10 after the fix |
| `retry_failed` of that task with three of five nodes left | The job stopped, as the manual warns |
| A domain killed, powered off, or lost node by node, also after an earlier death: 6 runs | No task failed |
| The same in a store that was 90% full | Every claim ended `Full` |
| Two owners paused for 40 s | No task failed |
| 16,000 parts on 16 ranks, through a pause, a kill and a restore | Every part right. A step took 4.3 to 13.1 s, with up to three other jobs on the same cores, so this does not show the aim of 5 s |
| One writer late, paused for 38 s or killed, while seven run ahead in a tight store: 4 runs | The others got `Full`, the slow writer never did, and all 12 steps became whole |

Not tried: `resume_mpi`, `resume_member`, and the stated times for freeing chunks.

## Tests that those changes had altered

The deleted ones were of inferred lives, or of a fault of gfortran alone. The rewritten tests of late commits are stricter, as is the simulator's check for leaked chunks. Two had become weaker:

| Case | What it had lost | Now |
|---|---|---|
| `full_store_never_discards_steps` | Its store was only a third full | Plain keys fill the rest, and it asserts that |
| `death_before_commit_keeps_chunks` | It stopped its writer too early to fail at b9d89b05 | It stops as late as it can, and failed there in 1 of 3 runs. It was always a matter of chance; `LargeArray.AHeadAlwaysHasItsChunksAndNoOthersStay` is not |

## The typed Fortran procedures

With gfortran 12, both upgrade steps store the bytes that b9d89b05 does, as did ten other forms of argument. `store%put_array(key, y)` of an assumed-size array no longer compiles; it used to be refused at run time.

A matrix's `put` is declared with `(:, :)` and defined with `(..)`. That is outside the standard, and untried beyond gfortran.
Built with the program under `-O3 -flto`, and without the flags that the manual asks for, `put_many` was refused and then crashed, where b9d89b05 ran correctly.
Those flags, `-O2` or `-fno-strict-aliasing` each hid it, so the likely cause is that descriptors are passed on as other types. The module is now built with `-fno-lto`. No supported build showed the fault, so it has no test.
