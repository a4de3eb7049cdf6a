# A second store started empty if `HOLDFAST_RESTORE` named another series in the job's folder

Rank: 1. Status: fixed. Tests: `cases.series.nested_series_is_not_restored_by_reader`.

**Found by** a model that tried to break the fix of bug 761.

**Cause.** That fix spared only the store's own series. Any other folder in the job's series was still taken for one of the job's snapshots, and dropped.

**Fix.** It is dropped only if it is a snapshot: it has a snapshot's name, or a manifest.

**What that left.** Any single snapshot that lies directly in the job's series counts as the job's, whoever saved it. The option `restore` loads it.

**Later.** Fixed as bug 2033.
