# Servers that get SIGTERM during a restore exit without handing over

Rank: 2. Status: fixed. Tests: `cases.snapshots.sigterm_in_restore_hands_nothing_over`.

**Found by** a model testing the operator's tools.

**How it showed.** Five of nine servers got SIGTERM while the snapshot loaded. They exited at once with their copies and council seats, and the job stayed `UNAVAILABLE`, in 3 of 3 runs. After the restore the same signals did no harm, in 2 of 2. SIGTERM to some servers is to make those hand over.

**Cause.** An interruption throws from `Restore::run` in `open_session`, which destroys a rank that has joined without leaving. So it counts as a crash.

**Fix.** An interrupted restore leaves as after an error before it throws, so it keeps a last copy or a seat until others have it. The case fails before and passes after.

**Cost.** An interrupted `open` takes that long to return, and at most 30 s.
