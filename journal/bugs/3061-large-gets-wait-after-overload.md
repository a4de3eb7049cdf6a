# Two seconds after an overload, a rank lets large gets out too slowly

Rank: 3. Status: open. Tests: `sim.SlowGets.ALargeGetWorksTwoSecondsAfterADelayHasEnded`.

**Found by** a search of seeds, in the simulator only: `holdfast sim --overload-alone --seed 36557`, at 20cf70d3. The test closes the window by a delay.

**How it shows.** The audit makes eight gets at once, 2.2 s after the overload has ended. Three are sent, after 0, 0.1 and 0.68 s, and bring 18 to 68 KB in about 0.2 s each. The fourth is never sent, and ends `Unavailable` after 1.25 s.

**Cause,** by the trace and the code. Nothing was in flight for 0.36 s before the third. That is how `Window::room_at` spaces messages that are larger than the window.
A window that overload has closed doubles once a second, and starts afresh only after a rest of 4 s ([bug 1744](1744-get-crawls-after-slow-links-heal.md)).

**Not tried.** A shorter rest. Callers that are turned away under a lasting overload pause for as long, so their windows would open again and again.

Seed 4001213 of the mixed search is alike, also at 3d83c52e: after a flood of gets of 100 KB, three of the audit's gets leave a rank after 0, 0.1 and 0.9 s, and a fourth is never sent.

**Since** a gather waits for its first bytes before it calls a keeper late ([bug 2563](2563-gather-wastes-slow-link.md)), the test shows the fault with about a third of the seeds.
`sim.SlowGets.ALargeGetWorksFiveSecondsAfterADelayHasEnded` fails with as many. Its block needs 1.37 of the 1.6 s. In one trace nine of ten rows came at the link's speed, and the last was pulled too late.
