# A second store opens empty, with no error, although HOLDFAST_RESTORE names a snapshot that this store itself saved

Rank: 1. Status: fixed. Tests: `cases.series.second_store_ignores_its_own_snapshot`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** Promise: docs/snapshots.md ("Set HOLDFAST_RESTORE ... to a snapshot ... `open` returns once all keys are loaded", docs/snapshots.md). That page also says that a private store does not start from the job's snapshot directory. But this variable is not inherited, and the snapshot is not one of the job's.
It passes if the store has its data, or if the save or the `open` is refused. In the control the snapshot lies beside the job's folder. It needs nothing special.

**Cause** (read; the effect is shown): `leave_series_to_job` in src/config/options.cpp clears a restore path whose parent is the job's series and which has a manifest, whoever saved it. Bug 771 left this.

**Fix.** A private store drops `HOLDFAST_RESTORE` only if it is what the job's store had. Where that is not known, as in a guest, only if it names a snapshot of the job's series: one with its kind of name, or an origin. The case and its control exit with 0.

**Cost.** None.
