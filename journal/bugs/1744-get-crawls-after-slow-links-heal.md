# A large get can time out some seconds after slow links have healed

Rank: 3. Status: open. Test: `holdfast sim --seed 1000000060007090`, at e3115110 only. We have no scripted test.

**Found by** a search of seeds; one of 12,000 coded seeds showed it.

**How it shows.** A rank's links had an extra delay of 0.36 s. Five seconds after that ended, in an idle job, its get of 859 KB ends `Unavailable`.

**Cause, in part.** The rank pulled one piece of 32 KB every 0.5 to 0.6 s. That is how a window that is smaller than one piece spaces its pulls while answers are slow.
Each pull took 115 to 135 ms there, though probes on the same path took under 30. We do not know why.
