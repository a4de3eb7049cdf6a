# A log that can be followed

## The rule of safety

**The records of a log have consecutive positions, and a position never changes its record.** A reader gets the next record or an error, never a later one.

| Through | What holds | Test |
|---|---|---|
| A writer's kill | Its record is there with a position, or it took none | `sim/log_test`, `users/test_log.py` |
| A holder's kill or pause | A record that was acknowledged or read stays, once | The same, and `replication/append_test` |
| A repeat | After an error, the store's next append of the same bytes settles the first try, and adds a record only if that did not | `recipes/log_test`, for each pair of fates |
| A trimmer's kill | What is left still has no gap, and a repeat finishes | The same, at every call of the trim |
| A trimmer's pause | It erases nothing that was appended after its first look, even in a new log of that name | Likewise |
| A reader's pause | It ends `Trimmed` if it was overtaken, and `Lost` if the log began again | Likewise, at every call of the read |
| A restore | The log is as it was at one instant, on any number of ranks | `users/test_log.py` |

A ledger's results in bulk are those that single reads would give. A read that retiring overtakes is whole or ends `Retired` (`recipes/ledger_results_test`).

## The problem

A model that tried Holdfast as a lab would had a consumer wait on one "newest output" key. It saw 35 of 200 outputs. Polling by scans cost 2 ms alone,
40 to 61 ms beside a million other keys, and 120 to 154 ms beside three million. A ledger's results came at 1,800 to 3,100 a second, and a snapshot refused to give them.

## Options

`log_bench` has every rank add 100 bytes at the same moment. The figures are **simulated**, with no limit on processors, so compare the calls more than the times.

| Way | 2,000 ranks | 16,000 ranks | If a writer dies |
|---|---|---|---|
| Conditional puts, repeated at once | 1,817,863 calls, 339 ms | 132 records after 2,000,000 calls | Nothing |
| `add` for a position, then a put | 4,000 calls, 0.7 ms | 32,000 calls, 1.7 ms | A gap. Readers must time the writer out and void its position |
| **One operation, `kAppend`** | 2,000 calls, 0.9 ms | 16,000 calls, 4.0 ms | Nothing |

A fourth was only thought through: appending bytes to pages that hash to any range. It spreads the memory, but all writers must retry at each full page,
and a paused writer can make a trimmed page again.

`kAppend` stores the record under its own key and raises the length, in one entry of the range's log. The exactly-once records of writes, repair, fills and snapshots needed no change.
It cost 40 lines in `replication`. The price is that a log lies in one range, so one rank's budget bounds it, and one primary serves its readers. Hops merge their equal reads.

## Details that changed on the way

- **No mark of where the log begins.** The first design kept one in a second key. A paused trimmer could write it into a later log of the same name, and a full store could not write it at all.
  Trims now erase strictly from the front, so a binary search finds the first record. That makes a trim of one record cost about nine calls.
- **A trim names no versions.** It would have had to read every record. Its list of keys instead matches any version up to that of the length which it read.
- **A log had no identity,** until [bug 1432](bugs/1432-follower-carries-on-in-new-log.md) added a tag. A reader must notice that one has begun again and already grown past it. Each append raises the version, so if that has risen by less
  than the length, the log is the same. Only otherwise does the reader look at the version of the last record that it knew.
- **A repeat is known by its bytes.** A ticket would need code in every program, and state in the handle would miss `store.log("x").append(r)` in a loop.
  The cost: a program that gives up on a record after `Unknown`, and later appends the same bytes anew, may get only one.

## Under load

512 threads in 8 guests appended for 14 s to a job of 40 ranks on 10 nodes, with no `retry_for`, while one guest followed and trimmed. The primary's node was killed twice, all holders were paused for 3 s,
and two guests were killed. Three runs had 248,000 to 252,000 records, and 640 to 832 appends that ended `Unknown` and were repeated.
The follower saw each acknowledged record at its position, and each thread's records once and in order.

## Speed

`bench/following.py`, with 8 Python ranks on 3 cores of a machine that was building; three runs.

| | A second |
|---|---|
| Appends by all ranks, 100 B; 16 KiB | 28,700 to 39,200; 9,000 to 12,000 |
| Records read by one rank, 100 B; 16 KiB | 133,000 to 165,000; 17,100 to 19,600 |
| Records trimmed | 93,000 to 129,000 |
| Results of 8 B, singly; in bulk | 2,800 to 3,400; 830,000 to 1,310,000 |
| Results of 10 KB, singly; in bulk | 1,500 to 1,700; 37,500 to 44,200 |

From the start of an append to a waiting follower took 0.57 to 0.76 ms in the median, and 6 to 12 ms at the 99th percentile.

`bench/languages/costs.py`, in microseconds a call, the median of three rounds. One rank shows the binding's own cost; on six, the noise exceeds it.

| Ranks, bytes | Call | C++ | C | Fortran | Python |
|---|---|---|---|---|---|
| 1, 200 | `add`, to compare | 3.3 | 3.3 | 3.3 | 4.1 |
| | append | 5.7 | 5.8 | 5.9 | 6.9 |
| | read 6 records | 13.9 | 14.1 | 14.3 | 22.2 |
| | trim 1 record | 41.8 | 42.0 | 41.1 | 43.2 |
| | 6 results | 9.7 | 9.1 | 9.1 | 13.9 |
| 6, 200 | append | 364 | 256 | 280 | 306 |
| | read 6 records | 593 | 586 | 507 | 810 |
| | trim 1 record | 2,882 | 2,794 | 2,521 | 2,769 |
| 6, 16,384 | append | 234 | 403 | 337 | 324 |
| | read 6 records | 295 | 344 | 483 | 617 |
