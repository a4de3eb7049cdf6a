# A Zarr chunk that `recover --reset-lost` erased reads as the fill value

Rank: 1. Status: open. Tests: `cases.zarr.chunk_lost_to_reset_reads_as_fill_value`, `cases.zarr.snapshot_after_second_reset_gives_fill_value`.

**Found by** a model that compared the manual with the promises. The manual warned of it.

**How it showed.** At 1a94ae0c, after three of eight ranks were killed and their range was reset, 7 of 48 chunks read as 0.

**Cause.** Zarr stores nothing for a chunk that has only the fill value, so it takes any absent key for one.

**Fix.** After a miss the store asks whether the job has had a reset. If so it raises `Lost`, unless a mark says that the array was made, or the chunk deleted, since the last one.
A mark is a key below the array or the chunk. It holds the job's count of losses, and Zarr's listings leave it out. A job with no reset stores none. The first case now passes, on a rank, a guest and a snapshot.

**Not chosen.** A list of the written chunks would be exact, but doubles every write, and can be lost too. Asking only about the key's own range would miss a block whose fragments were lost elsewhere.

**What remains.** A snapshot does not keep the count. Its generation shows only that some range was reset. So its readers, and a job that restores it, trust every mark, also one from before a second reset: that is the second case.
By the code, they also cannot see a reset that erased only blocks. Both need the count in the snapshot's manifest. Lost metadata still reads as an absent array or absent attributes.

**Cost.** A miss, a deletion and a write of an array's metadata each make one more small call. After a reset, a chunk of an older array that was never written raises `Lost` too, until all of it is written.
So it does in a snapshot of a job in which a range's holders changed 1,024 times, as that looks like a reset.
