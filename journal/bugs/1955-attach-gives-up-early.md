# `attach` gave up after 2 s, whatever its timeout

Rank: 3. Status: fixed. Tests: `guest.GuestOfRankZero.ASessionStartsThroughAStallOfItsGateway`.

One of 800 ranks that restarted during a burst could not attach its guest, and exited.

**Cause.** `attach` waited for a rank for its whole timeout, but then asked for the job's size only once.

**Fix.** That call is repeated for as long as the timeout.
