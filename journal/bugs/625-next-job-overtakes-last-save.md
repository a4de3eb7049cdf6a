# A job that started while its predecessor wrote its last snapshot started without that, and buried it

Rank: 1. Status: fixed. Tests: `cases.series.next_job_overtakes_last_save`.

**Found by** a model testing the operator's tools.

**How it showed.** A script ran `holdfast serve --stop`, and started the next job in another `HOLDFAST_DIR`. All exited with 0.

**Cause.** `--stop` returned before the save, and a start passed over partial directories.

**Fix.** `--stop` waits for the last snapshot, unless other ranks still work after 3 s. A start fails if its series has a partial last snapshot whose saver still touches it.

**Cost.** After a job was killed in its last save, the next start takes 3 s longer.

**What that left.** A job that starts while its predecessor still works finds no such directory. The manual asks for one job at a time in a series.

**Later.** Such a store can no longer publish, and is told ([series-fence](../series-fence.md)).
