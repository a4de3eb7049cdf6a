# Two crashes among the last three ranks that stay stop every key, though leavers still run

Rank: 3. Status: fixed. Tests: `cases.leaving.two_crashes_beside_leavers_stop_all_keys`, `sim.Leavers.ThatAreDrainedKeepSeatsWhileTheyServeOn`.

**Found by** the model that fixed [bug 2551](2551-one-crash-beside-leavers-stops-all-keys.md), by reading.

**How it shows.** Nine of twelve ranks leave, and serve on as one of the other three has crashed. After a second crash keys are unavailable until `recover`.

**Cause.** Leavers whose departure is confirmed take copies, but no seats. So the council has two seats, and loses its majority.

**Fix.** That of [bug 2940](2940-crash-in-safe-job-of-leavers.md): leavers that must serve on also keep seats.

**Second fix.** That left out drained ranks. In the simulator, two crashes during a drain of three of seven nodes left a council of two, beside three drained ranks that served on. They now keep seats too.
