# `recover` exited with 0 though ranges did not serve

Rank: 1. Status: fixed. Tests: `cases.recovery.recover_succeeds_before_ranges_serve`, `command.Recover.ResetsLostRangesOnlyWhenTold`.

**Cause.** The command ended as soon as its view was decided. Ranges might still need new members, wait for a silent node that was not named, or be lost.

**Fix.** It polls the view until no range waits, for at most `--timeout` seconds. It exits with 1, after its report, unless all serve or the job has closed.
Waiting cannot help lost ranges or those in doubt, so they add no delay. The default of 30 s does not depend on the data, as ranges [serve before they are copied](../serve-first.md).
