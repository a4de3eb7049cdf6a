# Idle waits, well within their limit, took the whole job down

Rank: 2. Status: fixed. Tests: `cases.overload.idle_waits_storm`, `sim.Waits.ManyIdleOnesLeaveSlowLinksToOtherCallsThroughAFailover`.

A model testing stress started 50,000 waits on each of 20 ranks, on links of 10 Mbit/s. Within half a minute nearly all small puts failed, and the job did not heal.

**Cause.** A wait that had heard "not yet" was sent again with no permit: each second, and all at once after a view, a lost link or 3 s of silence. Once the queue exceeded 3 s it only grew.

**Fix.** A held wait is only ever sent in reply to a "not yet" that came through the gate. Whenever it is in doubt it is checked by an ordinary read (`peer/wait_checks.h`). So the bytes outside the windows are at most as many as those inside.
The primary no longer answers when a hold ends, and keeps the wait for twice as long, so there is no gap during a check. A hold is 1 s, and doubles up to 16 s as a rank's waits exceed a few hundred.
Checks queue for admission a few at a time. Bugs 202, 203 and 206 were regressions of this fix. A hop that loses its next hop refuses held waits instead of sending them on again.

| Option | Why not |
|---|---|
| Put the held request itself in the window | Its answer comes after a second or never, so it measures nothing |
| The primary answers "not yet" and keeps the wait, in one step | Hops would need a second list of readers, and a late answer from before an erase could reach a newer wait |
| Keep the primary's "not yet" at the end of a hold | Two copies of a wait each renew themselves for good, which needed a rule about echoes |
| 256 checks at the gate, with a check's own age | Tried. On 1 Mbit/s a quarter of the puts still failed behind them, and one in thirty when they counted as 1.6 s younger |

The simulated test fails on the old code.

**Cost.** A rank with few waits sends three messages a second for each instead of two, and causes two rounds instead of one. With many it sends far fewer. A wake-up that is lost although no link breaks and no view comes is made good after the hold, so after up to 16 s instead of 3.
