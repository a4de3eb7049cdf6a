# In one simulated seed of 74,250, a get from a healthy range was never answered

Rank: 3. Status: open. Tests: `cases.stress.simulated_get_is_not_answered`.

**Found by** the simulator, with seed 322013555.

**How it showed.** At rest, a restarted rank asked for four keys of one range at once. The primary received all four. Three were answered within a millisecond, and the fourth ended `Unavailable` after 1.6 s.

**Not traced.** Other values in that range have 9 to 30 KB, and the request had a credit of 13 KB, so it may be a form of bug 111.
