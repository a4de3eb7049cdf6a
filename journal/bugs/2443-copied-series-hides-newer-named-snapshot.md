# In a copied series, a job passes over a newer snapshot of another name without a word

Rank: 1. Status: fixed. Tests: `cases.series.copied_series_hides_snapshot_without_origin`, `cases.series.copied_series_hides_newer_named_snapshot`.

**Found by** a model testing the fixes of series and recipes.

**How it showed.** After `cp -r` of each snapshot in turn, the job resumes from `snapshot-000001` and not from the later `rescue`, and exits with 0, in 4 of 4 runs and 0 of 3 controls. The promise: `open` fails if a snapshot of another name may be newer.

**Cause.** `may_be_newer` trusts the manifests' times of change, which a copy sets in its own order. [series-fence](../series-fence.md) notes that. A snapshot that a job saves in its own series could have an origin, whatever its name.

**First fix.** A snapshot that a job saves in its own series has an origin, whatever its name, with the next free number. Other stores' snapshots, and those that 1a94ae0c saved, were still ordered by their files' times.

**Fix.** A time no longer proves a snapshot older. One with no origin is refused, unless it is a copy of the chosen one. So is one of another line of runs with a higher number. The case without an origin fails before and passes after.

**Rejected.** The manifests' generations order a line of runs, but not a branch that went back to an older snapshot.

**Cost.** Such a snapshot must be moved out of the series, however old it is, before a job or a reader that names the series will open it. It still opens by its own name.
