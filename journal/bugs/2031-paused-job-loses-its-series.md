# A job that is paused for over 5 s counts as ended, so a second store is let into its series of snapshots

Rank: 1. Status: fixed. Tests: `cases.series.paused_job_loses_its_series`, `cases.series.rival_starts_at_each_file_operation`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** Promise: docs/snapshots.md ("While one store saves there, another that would save there fails in `open`", docs/snapshots.md) and docs/snapshots.md. The brief's pause of 20 s is an ordinary fault.
It passes if the second store is refused or waits, or if one of the two fails instead of closing well. The control does not pause the first job. It needs nothing special.

**Cause** (read; the effect is shown): `still_saves_in` in src/policy/tenancy.cpp takes an attach that times out after 5 s for the store's end, and `Tenancy::take` then removes that store's claim. The woken store never looks at who holds the series before it saves. Bugs 740 and 625 left this.

**Fix.** Only the store that took the series last can publish there ([series-fence](../series-fence.md)). The case and its control exit with 0. At 1a94ae0c, 27 stores closed well unsaved in the 54 trials of the second test.

**Cost.** Each save lists the series a few more times. A store that has lost its series tries for 20 s, and then fails its `close`.

**Later.** One rule has replaced this fix and its cost: [a store saves in a series only while its first claim stands](../first-claim-only.md). One that has lost it saves in a folder of its own.
