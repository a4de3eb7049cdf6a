# A lab's calls, checked from outside

A model that wrote none of them checked slices, `holdfast erase`, checkpoints' fields, the Zarr store, the log and confined handles.
It found nine bugs, [1430 to 1438](bugs/README.md), of which four lost data or gave a wrong answer. Seven are fixed, those four among them.
Faults under load showed only one of the nine. The others came from reading the code, and from calm trials of how things end: a program without `close`, an erased log, a step that is saved again.

## Under faults

`tests/science/under_faults` runs 10 ranks on 10 nodes in 5 domains. They and about 7 guests record each call. Every few seconds two nodes or a domain are killed and restarted, or paused, or six nodes are paused, for up to 4 s.
Before each fault the model is killed, and resumes with another number of parts. A snapshot is taken every 15 s and read afterwards, and the last is restored on 8 ranks.
All ran on 2 cores of a busy machine, in Python.

| Build | Seed, seconds | Coding | Kills, pauses | Calls | Broken |
|---|---|---|---|---|---|
| Before the fixes | 1, 45 | Off | 4, 3 | 54,504 | Bug 1435, 4 times |
| Before the fixes | 2, 75 | On | 6, 4 | 102,289 | Bug 1435, 3 times |
| With four fixes | 3, 120 | On | 5, 10 | 181,656 | Nothing |
| With all | 1, 120 | Off | 8, 8 | 151,972 | Nothing |
| With all | 2, 180 | On | 10, 9 | 236,594 | Nothing |
| With all | 4, 90 | On | 4, 8 | 126,114 | Nothing |

The first run also reported repeated records. That was the checker's mistake: two of its threads gave their records the same names.
To see that the checks can fail, 13 answers in a real record were altered, one at a time. Each was reported.

| The manual promises | Answers checked in the fourth and fifth runs |
|---|---|
| A slice, a range or a `stat` is of one version, and is not stale | 41,768; 41,772; 41,769, while shape, order and size change |
| `erase --prefix` takes arrays, checkpoints, ledgers and logs, and no neighbour. `erase` exits with 0, 2 or 3 | 204 rounds of each |
| A background put saves what the model had at its start. A whole step has all fields and files, of one life | 1,921 puts; 1,249 reads of a step |
| `latest` and `resume` miss no stored step, also with another number of parts | 1,186; 70 |
| A Zarr region is not stale, also through a pickled store and ranges of shards | 1,602 reads of 1,959 writes |
| An append happens once. A follower sees each record in order, also through trims | 117,114 appends, with 44 repeats after `Unknown`; 117,107 followed; 233 trims |
| Bulk results have every finished task, with the winner's result | 1,183 reads; 10,017 finishes |
| A confined handle stays in its prefix, and a read-only one refuses writes | 22 scans; 1,164 refusals |
| With `retry_for`, no call fails through these faults | Every call of half of the ranks and most guests |
| A snapshot, and a job restored from it, has all that was acknowledged before it | 20 snapshots; 2 restores |

## Single trials that found nothing

- With coding, 5 of 12 nodes were killed, which lost 40 blocks. `stat`, `in`, slices, fields and Zarr then gave `Lost`, 12 times of 12 each, and never absence or a fill value. `erase` removed the lost keys.
- With coding, `top` named a hot key and the full nodes, `erase` worked in the full store, and `promtool` passed the metrics. `du` of a snapshot matched the job's.
- `erase` refused 11 bad command lines, such as an empty prefix or version, and erased nothing.
- Zarr's mode `w` spared the neighbours of its path, and was refused through a read-only handle, also after pickling.

## Not checked

Cut or slow links, `top`'s naming of a slow node, the bytes on the wire, Dask's workers, `recover --reset-lost`, jobs large enough for hops, and C, C++ or Fortran under faults.
The load was about 1,300 calls a second, which is no overload. Each array, value and region had one writer.
