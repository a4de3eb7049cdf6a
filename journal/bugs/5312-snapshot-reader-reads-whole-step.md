# Asking a snapshot for its latest checkpoint's number reads the whole step

Rank: 3. Status: fixed. Tests: `cases.snapshots.snapshot_reader_reads_whole_step_for_its_number`.

**Found by** a model testing snapshots, in release 0.7.0.

**How it showed.** `latest()` read all 32 MB of a snapshot to give one number.

**Cause.** A reader took every snapshot for one that follows a reset, and so checked each part. It also read a value of which no byte was wanted.

**Fix.** It [knows of resets](5306-snapshot-reader-hides-lost-tasks.md), and checks parts only after one, or in format 1. An empty excerpt comes from the index. `stat` still reads a value, as it needs the last bytes and a value has one checksum.
