# Many fields, and large Zarr chunks

Times are from `bench/listings.py`: 6 ranks and a guest on two cores of a machine that other work overloaded. They are single runs, or both of two.

## Fields

Python's `get_fields` called `get_field` for each name, at two round trips each, and then checked that the step had not been saved again.
The other languages had no such call. And a handle kept one table of fields, so two parts read by turns fetched a table for each field.

| Two parts, each of | Put | `get_fields` before | After | 1,000 fields of each, by part / by turns: before | After |
|---|---|---|---|---|---|
| 4,000 fields of 256 bytes | 0.09 s | 4.7, 3.9 s | 0.05, 0.04 s | 2.1 / 13.5 s | 1.0 / 1.0 s |
| 40,000 of them | 0.66 s | Two did not end in 40 s | 0.40, 0.31 s | Not reached | 1.6 / 1.6 s |
| 8 of 32 MiB | 2.7, 2.3 s | 1.7, 0.7 s | 0.49, 0.50 s | | |

| Option | Verdict |
|---|---|
| Read ahead inside `get_field` | Each call must still ask whether the step is kept, so it could only halve the time. Not built |
| Batch the gets of the fields | Still one call for each, and the loop that guards against two saves stays in Python. Not built |
| **Read the part once, into a set of fields** | One save by construction, in all four languages. Python's loop is gone |

The set is the one that a put takes, so fields can be read, added to and saved again. Copying each field out of it would double a restore's memory.
So Python's arrays of 1 MiB or more point into the set if they are aligned, and keep all of it alive. Smaller ones are copies.

A handle now keeps up to 1,024 tables, with 262,144 fields in all. Chance picks the one to drop: dropping the oldest would miss every time once
one part too many is read by turns. Beyond that bound, reading by turns gets slower again, by degrees.

## Large Zarr chunks

Dask's default chunk has 128 MiB, and a value at most 64.

| Option | Verdict |
|---|---|
| Raise the limit of a value | Every bound on a rank's memory is a multiple of it |
| Make Zarr's chunks smaller than Dask's | It changes the user's metadata, needs more hooks in xarray, and fails for an extent that is prime or a shard that was asked for |
| An array under a second key, and `put_if` of a pointer | A writer that dies between the two leaves garbage that no sweep knows |
| An array, committed by `put_if` | The commit must also depend on the list of uploads, or a sweep may have freed its chunks |
| **An array, whose commit depends on both** | The existing uploads, sweeps, slices and snapshots serve. The primary compares one more version (`wire/guarded_put`) |

So [a write still replaces only the version that it began with](zarr-versions.md). Chunks of up to 64 MiB are stored and read as before, with no further call.

A dataset of 256 MiB in Dask's default chunks is written in 1.7 s and read in 0.7 s, and one of 1,280 MiB in 8.7 and 4.5 s. One of 2,560 MiB ended `Full`
on these 6 ranks of 2 GiB each.

My first reader asked for 129 bytes near either end of a value, to tell an array's head from a short chunk. That was needless: `get_range` already refuses a head.

Still weak: `get_array` gives Python no version, so a large chunk is read between two `stat`s, and read again if they differ. After 32 tries
the reader gets `Unavailable`, as from `get_array`. When a small value replaces a large one, the background sweep frees the old chunks.

## A second reading

A model testing large chunks had three writers change cells of one 65 MiB chunk for 35 s beside a reader, while its primary was killed three times and paused, and one writer was paused.
All 54 acknowledged writes were kept, none of the 43 that got `Conflict` took effect, and no read was torn or went back. No write ended `Unknown`, so a test of the recipe now makes each call end so in turn.
It found that the reader's retries had no bound, and that `set_if_not_exists` still refused a large chunk. Both are mended.

After `--reset-lost`, `list_dir` of an array's chunks can name a folder whose chunks have all been deleted, as a store of files does. Their marks keep it, and hiding it would take a scan of each folder.
