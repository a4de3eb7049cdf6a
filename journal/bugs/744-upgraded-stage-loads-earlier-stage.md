# If a job was requeued across an upgrade from e3f1ec6, each later stage started from the first one's snapshot

Rank: 1. Status: fixed. Tests: `cases.series.upgraded_stage_loads_earlier_stage`.

**Found by** a model testing the operator's tools.

**Cause.** That release recorded no origins, so every stage took such a snapshot for its own.

**Fix.** It belongs to the first stage since the upgrade that uses its series.

**Cost.** Nothing says which stage saved it. A script that does not skip its finished stages gives it to the first of them, as that release did.
