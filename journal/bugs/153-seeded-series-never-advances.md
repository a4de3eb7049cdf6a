# A series that began as a copy of a snapshot always resumed from that copy

Rank: 1. Status: fixed. Tests: `cases.series.seeded_series_never_advances`.

**Found by** a model testing the operator's tools.

**How it showed.** Three runs each saved and ended well, and each counted itself as the second.

**Cause.** A directory with a manifest was taken for one snapshot, whatever else it held.

**Fix.** The newest snapshot in the directory comes first, for a restore and for `open_snapshot`. Its own manifest counts only if there is none.

**Cost.** None is known.

The fix for bug 74 had made this worse for a while: the job started empty (`cases.series.snapshot_named_as_series_starts_empty`).
