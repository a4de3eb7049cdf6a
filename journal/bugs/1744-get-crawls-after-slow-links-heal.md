# A large get can time out some seconds after slow links have healed

Rank: 3. Status: fixed. Tests: `sim.SlowGets.ALargeGetWorksFiveSecondsAfterADelayHasEnded`.

**Found by** a search of seeds; one of 12,000 coded seeds showed it: 1000000060007090, at e3115110 only.

**How it shows.** A rank's links had an extra delay of 0.36 s. Five seconds after that ended, in an idle job, its get of 859 KB ends `Unavailable`.

**Cause, in part.** The rank pulled one piece of 32 KB every 0.5 to 0.6 s. That is how a window that is smaller than one piece spaces its pulls while answers are slow.
Each pull took 115 to 135 ms there, though probes on the same path took under 30. We do not know why.

It is not [bug 1720](1720-hot-block-get-times-out.md), in which no piece moved. A script that adds such a delay, heals it and waits 5 s showed something like it, on links of 10 Mbit/s only:
the get took 0.54 to 1.6 s, and ran out of time in 3 of 24 shapes. On faster links it took at most 0.68 s. By the code, an idle window doubles only once a second, from as little as 32 bytes.

A second script proved that part. Its delay grows step by step, and its last get is of another key. On links of 7 Mbit/s that get took up to 1.33 s instead of 0.93, and on 5 Mbit/s it failed in 2 of 6 shapes (simulated, with the libraries of 1a94ae0c).
A first draft read one key throughout, and failed in 2 of 24 shapes with or without the fix. That is [bug 2563](2563-gather-wastes-slow-link.md).

**Fix.** A window that has had nothing in flight, and has sent nothing for 4 s, is at least as large as a new one. The get then took 0.93 s in all nine shapes at 7 Mbit/s, and none failed at 5. The seed no longer draws that run, so it was not replayed, and its slow pulls stay unexplained.

**Cost.** After a pause of 4 s, a rank on a congested network sends as much at once as a new one does.
