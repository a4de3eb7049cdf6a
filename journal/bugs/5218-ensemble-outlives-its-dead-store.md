# An ensemble whose servers had all ended for good never failed

Rank: 2. Status: fixed. Tests: `cases.members.ensemble_outlives_its_dead_store`, `batch.Dispatch.MembersAreEndedOnceEveryServerHasEndedWithoutAClose`.

**Found by** a model testing `launch` as a lab would use it.

**How it showed.** All servers died with no snapshot to resume from. Members that waited without a timeout held the nodes until the time limit.

**Cause.** Members were ended for want of a store only if none had ever started, and the clock of `--hung-after` stops while no store runs.

**Fix.** Once every server has ended with no close, the members are killed, and the job fails.
