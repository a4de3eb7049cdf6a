# Ask the Zarr object, and guess nothing

This replaces the part on metadata of [zarr-versions](zarr-versions.md).

## The problem

A Zarr array or group stores all of its metadata for each change. The store tried to tell from its own earlier gets whether the caller was outdated. Four rounds added rules to that guess:
direct reads against copies, reads of parents that are taken back, misses that count as reads. Testers still found five ways to lose rows or attributes in plain use (bugs 5500, 5501, 5506, 5507, 5508).
No such guess can be right, as a store is shown a key and bytes, and never who calls.

## Options

| Option | Verdict |
|---|---|
| More rules on gets | No. `name in group` is the same get as an opening |
| Promise only that a get gives the last set | It would delete about 1,000 lines, and make lost updates the default again |
| A digest of all the metadata in each constructor, and one wrapper of `save_metadata`, as a review proposed | Not as written. Zarr 3.1.1, 3.1.6 and 3.4.1 each save by other private functions, and 3.4.1's `resize` and `delitem` pass by `save_metadata`. A whole digest would also cost every array of every other store |
| **Wrap the public methods, and name the change in a context variable** | Chosen. `update_attributes`, `resize`, `append`, `delitem` and `consolidate_metadata` are the same in all three. Only making a node needs private names |

Zarr changes attributes in place before it saves, and no other field. So only the attributes need a note, and the rest is compared when a put reaches our store.
The note is on the metadata and not on the array, as the arrays of a consolidated group share one, and see each other's changes. With a note on each array, two such handles would conflict for no reason.

| Change | Rule |
|---|---|
| Making | The document is absent or the same |
| Update | The stored layout is the object's, and the stored attributes are those that it read, or those that it is storing. A second append so fails with no special case, as the shape differs |
| Removal | It takes the member out of the stored copies, and cannot be refused. Checking the group first would leave a window in which the member is erased and the call refused |
| Consolidation | It puts on the version from before its listing |
| None | A plain put, as by a tool that copies a store |

In format 2, one check covers both documents, and an unchanged one is not put. Checking in each put would have the second see the first, and refuse it.

A wrapper may encode or move the metadata. So where Holdfast cannot parse or find it, it reads it once more through the object's own store. Reading it that way always would cost a request on every other store of the process.

## Appends by xarray

xarray opens each variable just before it enlarges it, so the rule never fires, and two appends could cross (5504). The review argued that no store can order them, and that a refusal halfway does harm too. Both are right, but Holdfast can wrap xarray as it wraps Dask.

| Option | Verdict |
|---|---|
| A lock in the store around an append | Not built. It needs a lease, and so a clock, for a writer that dies |
| Remember in the group which shapes it has listed | Not built. Programs that take turns through lasting groups would conflict, and the refusal could still come halfway |
| **Open all variables first, demand one length, and enlarge them in one order** | Chosen. The first array decides the race. A later writer sees lengths that differ until the winner has enlarged all |

A writer that dies between two variables leaves lengths that differ. Every later append is then refused, and says so. Before, it filled rows that did not match.

## What it costs

Milliseconds, with Zarr 3.1.6 on rank 0 of three, on an idle machine of 32 cores. The two builds took three turns.

| Load | f119590d | 2a586577 | Medians |
|---|---|---|---|
| Write 200 chunks of 1 MiB in one call | 721, 880, 552 | 569, 601, 773 | 0.83 |
| 1,000 writes of a whole tiny chunk | 1,914, 1,938, 1,762 | 2,159, 2,168, 1,988 | 1.13 |
| 1,000 writes of part of a chunk | 1,786, 1,957, 1,631 | 2,994, 2,927, 2,332 | **1.64** |
| 500 changes of an attribute | 899, 807, 831 | 901, 1,082, 926 | 1.11 |
| 1,000 reads of a tiny chunk | 1,108, 1,127, 944 | 980, 1,057, 985 | 0.89 |
| 500 openings | 1,143, 972, 936 | 929, 1,084, 954 | 0.98 |

Only the three rows of small writes differ by more than their spread. By reading, a write of part of one chunk used to begin with its get, and now first hops to a thread for a version and the metadata.
Not tried: fetch the metadata in one batch with that get.

`seen_metadata.py` and the pickled digests are gone, but the Python code has grown: it has the rule for chunks of a remade array, xarray's appends and the hook of imports besides.
