# A cron job started afresh if the run after an interrupted one never reached `launch`

Rank: 1. Status: fixed. Tests: `batch.Cron.InterruptedWorkWaitsForTheNextRunThatReachesALaunch`.

**Found by** a model reading the launcher.

**How it showed.** Only by reading.

**Cause.** Work counted as under way only for the very next run.

**Fix.** It waits for the next run that reaches `launch`. The folder notes the last such run, so that a refusal still ends the work.
