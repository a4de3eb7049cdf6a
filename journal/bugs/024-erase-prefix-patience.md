# `erase_prefix` ended with an error at one failover after a long scan with no match

Rank: 3. Status: fixed. Tests: `api.ErasePrefix.OutlastsFailuresForAsLongAsItsScanAdvances`.

**Found** by a model reviewing the code ([review.md](../review.md)).

**Cause.** Its 30 s of patience counted from the last erase.

**Fix.** They count from the first failure since any progress, and a page of the scan is progress. So a pause of the process itself no longer uses them up
either.

**Test.** A stand-in for the job fails every tenth page of a scan that outlasts the patience.
