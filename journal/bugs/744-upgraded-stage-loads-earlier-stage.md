# If a job was requeued across an upgrade from e3f1ec6, each later stage started from the first one's snapshot

Rank: 1. Status: fixed. Tests: `cases.series.upgraded_stage_loads_earlier_stage`.

**Found by** a model testing the operator's tools.

**Cause.** That release recorded no origins, so every stage took such a snapshot for its own.

**Fix.** At first it went to the first stage since the upgrade that used its series. That was a guess, and [is deleted](../going-back.md). Each stage now refuses such a snapshot, and names it.

**Cost.** A job that is requeued across that upgrade must be submitted again, with its snapshot in `HOLDFAST_RESTORE`.
