# A newer snapshot whose files are copied into the series' own folder is passed over

Rank: 1. Status: fixed. Tests: `cases.series.snapshot_unpacked_into_series_is_passed_over`.

**Found by** a model testing the operator's tools, in release 0.7.0.

**How it showed.** A snapshot was brought back from another site into the folder itself, beside the older one from which it descends. The next job took the older one.

**Cause.** The folder's own manifest counted only if there was no numbered snapshot, as a series may have begun as such a copy.

**Fix.** It is compared like a named snapshot, by descent and else by time, and a resume is refused if it may be newer.
