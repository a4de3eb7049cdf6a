# Every listing read all keys of the job

Rank: 3. Status: fixed. Tests: `cases.zarr.zarr_listing_reads_every_key`, `tests/storage/table_scan_test.cpp`, `tests/sim/listing_test.cpp`.

**Found by** a model testing long runs.

**How it showed.** Beside a million keys, an append to a Zarr dataset took 2 s instead of 0.05 s, and a tree of 30 groups 44 s instead of 5 s.

**Cause.** A table is in the order of its keys' hashes, so a scan walked all of it. Zarr's `list_dir` also passed every key below the folder through Python.

**Fix.** [An index at each primary](../listings.md), and `scan_level`.
