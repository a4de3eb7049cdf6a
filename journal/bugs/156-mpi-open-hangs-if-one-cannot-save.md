# With MPI, if one rank could not create `HOLDFAST_SNAPSHOT_DIR`, the others hung in `open`

Rank: 2. Status: fixed. Tests: `cases.snapshots.mpi_open_hangs_if_one_rank_cannot_save`.

**Found by** a model testing the clients.

**How it showed.** Two of three ranks were still in `open` long after their timeout.

**Cause.** That rank threw between two all-gathers.

**Fix.** Only rank 0's directory counts, and its errors fail the launch on all ranks (bug 74).

**Cost.** None is known.
