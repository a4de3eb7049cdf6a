# A requeued job started empty if rank 0 had died in `open`

Rank: 1. Status: fixed. Tests: `cases.series.requeue_misses_series_of_heirs_store`.

**Found by** a model testing [the heir](../heir-of-rank-0.md), which caused it. It was in no release.

**How it showed.** A program under `launch` named its own series, and an heir launched its store. After a requeue it began empty, and saved that over its work.

**Cause.** Only rank 0 told the launcher of a store, its series and its periodic saves.

**Fix.** The rank that has launched the store does so. It also logs what the job resumes from.
