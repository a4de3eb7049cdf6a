# A Zarr write replaces only what it began with

## The problem

Zarr's store interface has only plain sets and deletes, and our store made plain puts and erases of them. That lost acknowledged writes in three ways:

- Two writers of one chunk each get it, change it and set it. Of 400 writes, 159 to 176 were lost ([3700](bugs/3700-writers-of-one-chunk-lose-updates.md)).
- A write outlives its caller, and overwrites a later one ([2921](bugs/2921-failed-write-overwrites-later-one.md), [3483](bugs/3483-interrupted-xarray-write-overwrites-later-one.md), [3541](bugs/3541-write-goes-on-in-dasks-given-thread-pool.md)).
  Each fix hooked one more place where Zarr or Dask starts tasks. No hook reaches another process.
- An array writes the metadata that it was opened with, over newer metadata ([3701](bugs/3701-outdated-zarr-metadata-undoes-a-change.md)).

## The rule for chunks

A write reads the versions of its chunks in one batch, and then uses `put_if` and `erase_if`. If another writer came between, it raises `Conflict`, unless both stored the same bytes.
That needs no knowledge of Dask, and holds across processes.

| Option | Verdict |
|---|---|
| A sentence in the manual against sharing a chunk | What we had. Nothing checked it, and Dask shares chunks whenever its own are not aligned |
| Record the end of a Dask run in the job, and check each put against it | Not built. It needs hooks in every scheduler, and does nothing for shared chunks |
| Condition a set only on the get before it | Zarr gets no chunk that it writes whole, so a late write would still overwrite |
| On a conflict, get the chunk again and repeat the change | Not built. Shared chunks would then just work, but a late write would win again |
| Leave a tombstone for a chunk of fill values | Not built. A sparse array would take memory for each absent chunk, and earlier releases would read the tombstone as a chunk. `write_empty_chunks` does the same for those who want it |
| Delete the hooks for Dask and for operations | The rule keeps later values, but does not stop a write. The manual promises that too, and it also covers the absent chunks |
| **Read all versions first** | Chosen |

Two things were missing from the first prototype:

- Version 0 can come back. A chunk is absent as the write begins, present at its get, and erased before its put. `put_if` then succeeds, and brings back the erased elements. So a get that finds another version is itself a conflict.
- We assumed that only writes had to wait for an interrupted erasure of their folder. The erasure then removed a chunk after its version was read, and the only writer got `Conflict`. Reads wait too now.

### Behind a program's own store

There the array does not know our store, and its keys may be in another folder. The wrapper of Zarr's pipelines, which was there already, now lists the write's chunks in a context variable.
The first call that reaches our store shows the folder, and reads all versions in it. If a store renames the chunks themselves, a set is still conditional on the get before it.
Asking the program's store about each chunk would be exact, but would cost a request for each chunk on every other store of the process, such as S3.

The same list says which chunks a write covers. So two wrappers of private methods of the sharding codec are gone, and [3544](bugs/3544-own-store-cannot-write-lost-chunk-by-index.md) is fixed. The guess whether a pool of Dask has threads is gone too.

## Metadata

Zarr does not get metadata before it sets it. The read was when the array was opened, so the Zarr store remembers a digest of each document that it has read or written. A set gets the stored document,
and uses `put_if` if that is the remembered one.

| Choice | Reason |
|---|---|
| Digests, not versions | A member of a consolidated group is read from the group's copy, which has no version of its own. And xarray often stores the same document again |
| A new shape conflicts even if the other writer stored the same | Two appends of one row store the same shape, and then fill the same row. The price is that ranks cannot all resize an array that they opened earlier |
| A document that the store has never read may be replaced | It was not made from an old one. Tools that copy stores do that |
| A miss counts as a read, also in `exists` | Two makers of one group otherwise both succeed. We had assumed that Zarr always looks with a get, and the test in format 2 failed |
| Reading `.zgroup` also reads `.zmetadata` | Format 2 consolidates without reading the last result. Two programs that took turns would otherwise conflict for ever |
| A consolidation that meets another is done again | See the [second reading](#second-reading) |
| A group may drop consolidated metadata that it has not seen | Readers then list its members, so nothing is lost |

## What it costs

Seconds, with three ranks on 3 cores of a busy machine and Zarr 3.1.6. The two builds took three turns.

| Write | Before | After |
|---|---|---|
| 200 chunks of 1 MiB in one call | 0.45, 0.38, 0.48 | 0.40, 0.46, 0.37 |
| 3,000 tiny chunks in one call | 2.15, 2.30, 2.50 | 2.43, 2.64, 2.31 |
| 1,000 calls, each of a whole tiny chunk | 1.58, 1.91, 1.73 | 2.95, 3.22, 2.00 |
| 1,000 calls, each of part of a chunk | 2.32, 3.33, 2.33 | 2.52, 2.87, 2.20 |
| 500 changes of an attribute | 0.51, 0.69, 0.55 | 0.77, 0.77, 0.61 |

A call costs one more round trip, which shows only if it writes one small chunk. A write of part of one chunk costs none, as its get gives the version.
The prototype, on other cores, took the first three rows from 0.58 to 0.59, 2.5 to 2.8 and 1.4 to 1.9 s to 0.55 to 0.65, 2.4 to 2.9 and 2.3 to 2.7 s.

## The circle of imports

`Store.zarr` imports `zarr.py`, which with three of its modules imported `Store` for their annotations, so six modules formed a circle. They now name a protocol, `StoreCalls`, which mypy checks against `Store`.
A base class would have done too, but would have split the documentation of `Store` over two classes. `users.imports` fails for any circle.

## Second reading

A model that had not written the rule ran 16 ordinary programs as four guests of three ranks, three times in each format, with release 3d83c52e and with the rule.
They wrote regions, appended, made groups and arrays at once, and stored with Dask. It also read the code for calls that Zarr makes for other reasons than the rule assumed.

| Found | Bug |
|---|---|
| Zarr reads a new member's parents, and the store took that for an opening. An outdated group then erased another program's attribute | [3800](bugs/3800-making-a-zarr-member-hides-a-change.md) |
| Zarr pads an edge chunk by the shape that it was opened with, and so erased appended rows | [3801](bugs/3801-outdated-zarr-shape-erases-appended-rows.md) |
| Parallel calls of `to_zarr` with xarray's defaults got `Conflict` as they consolidated | [3802](bugs/3802-parallel-to-zarr-gets-conflict.md) |
| A refused append in format 2 left a row of fill values | [3803](bugs/3803-refused-zarr-append-leaves-a-gap.md) |
| Dask pickles the store for each array, with all its digests. `to_zarr` of 400 variables took 4.3, 4.3 and 5.5 s of CPU, against 2.5, 2.4 and 2.4 s in the release | The pickled bytes are now kept until a change: 2.9, 2.9 and 3.3 s |

| Option | Verdict |
|---|---|
| Wrap Zarr's check of the parents | Exact, but one more hook. `set_if_not_exists` already follows each such read |
| Undo that read by putting back the earlier digests | Built, and failed its test. A root and its subgroup both change what is known of the subgroup, and are undone in any order. Each key now has a short list of entries, which lapse with their read |
| Merge two consolidations in the store | Not built. It would repeat Zarr's rules for both formats, and the check for lost members. Zarr consolidates again instead |
| Merge attributes that two writers changed | Not built. The store cannot tell `attrs.put`, which drops the others, from an update. So ranks that all set the same attributes one by one can still get `Conflict`, though the release lost nothing there |
| Have Zarr get every edge chunk | Not built. A damaged chunk could then not be overwritten. The write reads the stored shape instead |

What held:

- Four guests wrote regions of shards, appended to an array each, and wrote elements of shared chunks, for 70 s. Three of nine nodes were killed, and three were paused for 5 s.
  In two runs, 3,056 writes of regions and as many appends gave no error and no wrong read. The shared array had exactly the 2,841 writes that succeeded, and none of the 215 that got `Conflict`.
- Writes, appends and regions on Dask's threads, its synchronous scheduler and `dask.distributed`, a write on its processes, and eight copies of one task gave no `Conflict`.
- `under_faults/lab_run.py` kept its promises, with seed 1.
- The case `interrupted_write_overwrites_later_one` shows the fault at each of its two stages if Ctrl-C does not end the operation.
- The proof of 3483 stands. That of 3701 was too narrow, and now names listings too.

Ranks that call `open_group` or `require_group` at once for a new group may get Zarr's `ContainsGroupError`, with the release as with the rule. Zarr looks twice before it makes one, and raises that itself.
