# With the directory full, a range that had no room for a copy could be neither read nor erased

Rank: 2. Status: fixed. Tests: `cases.recovery.unwritable_directory_keeps_range_down`.

**Found by** a model that tried to break the fixes of this part. It came with the fix of [bug 41](041-recover-brings-back-erased-key.md),
and was never released.

**How it showed.** Two holders were killed, no rank had room, and the directory had no inodes left. The key stayed unavailable.

**Cause.** A list went thin only once its note was written.

**Fix.** Holders that are known to be gone can never bring an old value back, so dropping them needs no note.

**Cost.** If they only refuse connections, from other machines, the range still waits for the directory or for `recover`. Going on would be
bug 41 again.
