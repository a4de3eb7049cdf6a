# In one simulated seed of 74,250, a get from a healthy range was never answered

Rank: 3. Status: fixed. Tests: `sim.Network.CalmEndsALongBackOff`, `sim.Search.LateDrainsWritesAndMessagesAreNoViolation`.

**Found by** the simulator, with seed 322013555.

**How it showed.** At rest, a restarted rank asked for four keys of one range at once. The primary received all four. Three were answered within a millisecond, and the fourth, a block, ended `Unavailable` after 1.6 s.

**Cause.** The simulated network's. A cut had held the primary's bulk connection to that rank for 7.5 s. Its resend at the healing was dropped by a full port, and TCP then paused for 6.4 s more, across the audit.
A real socket cannot get there, as `TCP_USER_TIMEOUT` breaks it after 2 s, but the simulator draws that limit from up to 30 s. The guess that it was a form of bug 111 was wrong.

**Fix.** When the network is calmed, a connection that has backed off further than a real one can sends at once. No check was changed. The case that replayed the seed has become part of a unit test.

**Cost.** None.
