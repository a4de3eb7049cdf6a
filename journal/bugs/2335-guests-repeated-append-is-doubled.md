# A guest's repeated append can put its record in the log twice

Rank: 1. Status: fixed. Tests: `cases.coordination.guests_repeated_append_is_doubled`.

**Found by** a model testing the clients and connectors.

**How it showed.** An append ended `Unknown` while the guest's gateway was paused, and took effect. The gateway then served 1,100 short-lived writing guests. The first repeat ended `Lost`,
though nothing was lost, and the second appended the record again (3 of 3 runs; 0 of 2 if those guests only read). A repeat after an error is promised to append once.

**Cause.** The ticket has expired, as it may. `RecordLog::append` takes the fate out of `untold_appends`, reports the void ticket as `Lost`, and does not put the fate back,
so the next repeat counts as a new record.

**Fix.** The note outlasts its ticket. A repeat then reads the log, and appends only if no record has those bytes and none is trimmed. Otherwise it stays `Lost`, with a message that says to read the log: an equal record may be another writer's, so its position would prove nothing.

**Test.** The case shows the fault at 1a94ae0c, and passes now, also with `--control`.

**Cost.** Such a repeat reads the whole log. That store cannot append those bytes to that log again.
