# A job that is paused for over 5 s counts as ended, so a second store is let into its series of snapshots

Rank: 1. Status: open. Tests: `cases.series.paused_job_loses_its_series`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** Promise: docs/snapshots.md ("While one store saves there, another that would save there fails in `open`", docs/snapshots.md) and docs/snapshots.md. The brief's pause of 20 s is an ordinary fault.
It passes if the second store is refused or waits, or if one of the two fails instead of closing well. The control does not pause the first job. It needs nothing special.

**Cause** (read; the effect is shown): `still_saves_in` in src/policy/tenancy.cpp takes an attach that times out after 5 s for the store's end, and `Tenancy::take` then removes that store's claim. The woken store never looks at who holds the series before it saves. Bugs 740 and 625 left this.
