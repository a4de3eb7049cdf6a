# A store for Zarr

## The rules of safety

1. A chunk is one plain value. So it is whole, and a get returns the latest acknowledged one through kills and pauses.
2. Zarr reads an absent chunk as the fill value. So only the store's own "not found" may become absent: no error does, and a pickled store never opens another job or snapshot.
3. Zarr never repeats a call. So every call waits out a failover, and settles its own write.
4. A store erases nothing outside its path, and keeps the prefix and the rights of its handle, also when pickled.

Writes have since become [conditional](zarr-versions.md). Each call is one plain call, a scan or an `erase_prefix`, so there is no protocol of its own to interrupt. `tests/science` checks the rules on real processes, and runs
Zarr's suite for stores on a rank and on an unpickled copy. It passed with Zarr 3.1.6 on Python 3.11 and Zarr 3.3.0 on Python 3.14.
Dask's writers there change their regions six times over while one node dies and another is paused, and end with a calm run's bits.

## The problem

A model that tried Holdfast as a lab would needed 13 lines of glue for Zarr 2 under `distributed`, and 28 more for Zarr 3.1.6, which refuses a plain mapping.
A store could not be pickled. Opening 57 MB of native arrays lazily moved 213 MB, only to learn their shapes.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| What a pickle holds | The directory, and the ID of the launch or of the snapshot (`holdfast_source_of`) | The path alone. With a directory of snapshots, workers that start later would open a newer one, and after a relaunch they would read an empty job as fill values |
| When a copy connects | At its first call, with one guest for the process | When it is unpickled. Dask's scheduler unpickles graphs too, and workers do so for each task |
| A handle without `retry_for` | [The handle itself, with 60 s](zarr-store-is-its-handle.md) | A loop of retries and settles in Python, which would repeat the library's |
| Waiting | A thread for each call | A queue with a thread that feeds the event loop. It might save some of the 0.1 to 0.4 ms below |
| Chunks over 64 MiB | Refused | Arrays of bytes. `set_if_not_exists` needs a conditional put, which arrays lack |
| The path | Required | Optional. Mode `w` would erase the job's checkpoints |
| Snapshots | The reader behind `open_snapshot` | One in Python |

The first version confined its handle to the path. Zarr's suite failed it in `clear`, as `erase_prefix` refuses an empty prefix also on a confined handle.

## What the calls cost

`bench/zarr_calls.py`, one run: medians of 24 calls, in milliseconds. Six ranks shared 3 cores of a busy virtual machine. Files are Zarr's `LocalStore`, in the page cache, with one copy and no sync.

| Chunk | Call | Plain call | Rank | Guest | Snapshot | Files |
|---|---|---|---|---|---|---|
| 200 B | set | 0.49 | 0.59 | 0.74 | | 0.36 |
| | get | 0.20 | 0.57 | 0.84 | 0.17 | 0.29 |
| | exists | | 0.57 | 0.86 | 0.16 | 0.18 |
| | list 24 keys | | 1.3 | 1.3 | 0.55 | 0.15 |
| | delete | | 0.81 | 0.99 | | 0.17 |
| 8 MB | set | 27, into new memory | 14 | 20 | | 4.5 |
| | get | 4.4 | 4.6 | 9.1 | 2.0 | 1.5 |
| | last 100 B | | 0.69 | 0.93 | 1.8 | 0.19 |
| | exists | | 0.72 | 0.73 | 1.5 | 0.27 |
| | getsize | | 0.79 | 0.97 | 1.5 | 0.01 |

A snapshot reads the whole value even for a range or `exists`, so reading a shard piece by piece costs the shard each time. A listing is a scan, whose cost grows with all the job's keys.

## The assimilation example

`examples/assimilation` erases a cycle once every analyst has logged the next. That is safe only if every member has saved the erased cycle, so a member calls `wait`
before it puts its next forecast. The save still overlaps the forecast's computing. Its test loses one node, pauses another, and kills and restarts a member,
an analyst and the exporter; the NetCDF file has a calm run's bytes.
