# A Zarr chunk that `recover --reset-lost` erased reads as the fill value

Rank: 1. Status: fixed. Tests: `cases.zarr.chunk_lost_to_reset_reads_as_fill_value`, `cases.zarr.snapshot_after_second_reset_gives_fill_value`, `cases.zarr.restored_job_trusts_outdated_mark`, `cases.zarr.lost_attributes_read_as_none`.

**Found by** a model that compared the manual with the promises. The manual warned of it.

**How it showed.** At 1a94ae0c, after three of eight ranks were killed and their range was reset, 7 of 48 chunks read as 0.

**Cause.** Zarr stores nothing for a chunk that has only the fill value, so it takes any absent key for one.

**Fix.** After a miss the store asks whether the job has had a reset. If so it raises `Lost`, unless a mark says that the array was made, or the chunk deleted, since the last one.
A mark is a key below the array or the chunk. It holds the job's count of losses, and Zarr's listings leave it out. A job with no reset stores none. The first case now passes, on a rank, a guest and a snapshot.

**Not chosen.** A list of the written chunks would be exact, but doubles every write, and can be lost too. Asking only about the key's own range would miss a block whose fragments were lost elsewhere.

**Second fix.** A snapshot did not keep the count, so its readers and the jobs that restored it trusted a mark from before a second reset. It now has a file that names the last reset, and a restored job
inherits that name through its view (`Resets::last`). A mark counts only if it has the same. The manifest did not change, so earlier releases still read the snapshot.
The attributes of an array of format 2 are a key of their own, and an array without its scale factor has other values, so those raise `Lost` too. An array whose metadata is gone is an error in Zarr itself.

**Not chosen** for that. Rounding generations up at each reset would need no file, but recoveries and restores raise them too (bugs 2524 and 2549).

**Cost.** A miss, a deletion and a write of an array's metadata each make one more small call. After a reset, a chunk of an older array that was never written raises `Lost` too, until all of it is written.
So it does in a snapshot of an earlier release whose generation is 1,024 or more, as nothing in it rules a reset out.
