# If a reset takes a Zarr array's metadata, `require_array` makes its lost chunks read as the fill value

Rank: 1. Status: fixed. Tests: `cases.zarr.required_array_hides_lost_chunks`.

**Found by** a model testing the fix of bug 2231.

**How it showed.** A reset took the range with the array's `zarr.json`. A new guest began as the writer had, with `require_array`. It read 42 chunks as written and 6 as 0, with no error, in 2 of 2 runs.
In the control, whose reset spares the metadata, no chunk read as 0. The case also fails at 1a94ae0c.

**Cause**. `note_if_new_array` in `absent_chunks.py` takes an array for new if its metadata is absent, and marks it as whole, although chunks from before the reset lie below it.

**Fix.** An array is marked as new only if nothing but metadata lies below it. One of which the reset has left no key at all is a new one, as any lost key is absent.

**Test.** The case showed the fault before the fix. It passes now, also with `--control`.

**Cost.** In a job that has had a reset, making an array takes a scan.
