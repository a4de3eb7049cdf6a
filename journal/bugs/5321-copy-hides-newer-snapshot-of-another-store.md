# In a copy of a series, a job resumes from old data, though the original is refused

Rank: 1. Status: fixed. Tests: `cases.series.copy_hides_newer_snapshot_of_another_store`, `cases.series.copy_hides_newer_snapshot_of_heir`.

**Found by** a model testing the operator's tools, in release 0.7.0.

**How it showed.** Another store's newer snapshot was filed in a series as `final`, and the series was copied in the order of names. From the copy, a job got the older data with no word.

**Cause.** The snapshots of unrelated stores were ordered by their manifests' dates, which a copy sets anew.

**Fix.** A snapshot of a series has a file `time`. Refusing every such pair would stop each chain whose first job left a named snapshot, as a lineage forgets stores that have no numbered one left.

Snapshots of earlier releases have no such file, and are still ordered by their dates. Copy those with `cp -a` or `rsync -a`.
