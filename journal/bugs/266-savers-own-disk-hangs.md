# If the saver's own disk hung, no other rank took over

Rank: 1. Status: fixed. Tests: `cases.snapshots.savers_own_disk_hangs`.

**Found by** the model that fixed bug 71, by reading.

**How it showed.** With rank 0's renames held, `serve --stop` saved nothing, though five ranks could have. Periodic saves stopped likewise.

**Cause.** The view chooses the saver, and knows nothing of disks.

**Fix.** A deputy, the lowest rank on another node, watches the series. A working saver touches it every second. Once a save has been due for 60 s with no such sign, the deputy saves (`api/autosaver`).
It reports only success to the council. With rank 0's syncs held instead (`--syncs`), it also writes that rank's file after another 60 s.

**What was considered.** A saver that resigns through the view needs a new message, and a rule for when it may return. Two savers at once were safe already, as `holdfast snapshot` is one.

**Cost.** One rank looks at the series every 2 s. A hung saver still gives the last save up after five minutes, so a deputy has about three. The hung rank's own `close` waits for its disk.
