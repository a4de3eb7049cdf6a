# Beyond 256 ranks a broken newest snapshot failed `open`, with no fall-back to a whole one

Rank: 3. Status: fixed. Tests: `cases.snapshots.large_job_no_fallback`.

**Found by** a model testing snapshots.

**How it showed.** 264 ranks failed at every start, where 256 resumed from the snapshot before.

**Cause.** Every rank searched the series, so a large job skipped the checks.

**Fix.** Rank 0 alone searches, with all checks, and the view names its choice. So ranks can no longer disagree about which is newest, either.

**Cost.** All ranks must name a series, or all a snapshot.

**Later.** No broken snapshot is passed over any more: see [bug 3600](3600-resume-passes-over-broken-snapshot.md).
