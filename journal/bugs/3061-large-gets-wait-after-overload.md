# Two seconds after an overload, a rank lets large gets out too slowly

Rank: 3. Status: partly fixed. Tests: `sim.SlowGets.ALargeGetWorksTwoSecondsAfterAnyDelay`.

**Found by** a search of seeds, in the simulator only: `holdfast sim --overload-alone --seed 36557`, at 20cf70d3. The test closes the window by a delay.

**How it shows.** The audit makes eight gets at once, 2.2 s after the overload has ended. Three are sent, after 0, 0.1 and 0.68 s, and bring 18 to 68 KB in about 0.2 s each. The fourth is never sent, and ends `Unavailable` after 1.25 s.

**Cause,** by the trace and the code. Nothing was in flight for 0.36 s before the third. That is how `Window::room_at` spaces messages that are larger than the window.
A window that overload has closed doubles once a second, and starts afresh only after a rest of 4 s ([bug 1744](1744-get-crawls-after-slow-links-heal.md)).

**Not tried.** A shorter rest. Callers that are turned away under a lasting overload pause for as long, so their windows would open again and again.

Seed 4001213 of the mixed search is alike, also at 3d83c52e: after a flood of gets of 100 KB, three of the audit's gets leave a rank after 0, 0.1 and 0.9 s, and a fourth is never sent.

**Fix, in part.** The wait after a message was its delay times its share of the *present* window. But that window had just shrunk for the same delay, so the delay counted twice, and a slow link stood idle for 0.5 s.
The share is now of the window under which the message was sent. The tests of gets five and two seconds after a delay failed with 9 and 8 of 24 seeds, and now with 4 each (simulated).
No wait at all after a message that had fitted its window gave 16 and 4, as one that was just too large still waited as before.

**What is left.** At 5 Mbit/s a lone piece takes 53 to 88 ms to cross the link. The window takes that for a queue, and keeps the link partly idle. The block needs 1.37 of the call's 1.6 s.
