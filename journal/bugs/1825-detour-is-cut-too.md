# A rank that was cut off from many nodes kept taking a detour that was cut too

Rank: 3. Status: fixed. Test: `sim.CutReader.DoesNotKeepTakingADetourThatIsCutToo`.

**Found by** the scenario `coded_bad_links` at e5474c00. A rank that could not reach 7 of the 15 other nodes was suspended. It then read almost none of 34 blocks for 16 s, and one not within 30 s.
The scenario had passed before. No answer was wrong.

**Cause.** A call has time for the direct link and one detour, and the detour depends only on its two ends. If that link was cut too and still seemed open, every repeat of the call failed in the same way.
We traced that in the simulator. The real run's record has no routes, but 16 s is how long a rank first goes round a broken link.
We first suspected the fixes of bugs 1720 and 1953, but the simulator shows it without them.

**Fix.** A call that doubts the direct link prefers a hop that has been heard in the last 2 s. Of 24 simulated cuts, 22 had left blocks unread after 25 tries. Now all take 2 to 5.
