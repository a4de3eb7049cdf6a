# In an overload, a call that is repeated through a queue starves

Rank: 3. Status: fixed. Tests: `peer.Unanswered.ARepeatedCallPassesAWindowThatOverdueCallsHaveClosed`, `runtime.Room.ALongQueueMakesSmallCallsWaitAndThenLeavesThemToTheRank`.

**Found by** a model testing stress. At twice a job's capacity such a call took 10.5, 11.1 and 20.0 s, and a blocking one 1.8 and 2.8 s.

**Cause.** While the window was full, a submit waited for room and then ended its calls itself. The rank never saw them, so it did not know the next try for a repeat.

**Fix.** A submit of small calls now waits only while 2,048 are queued. When its patience ends, it hands them to the rank if there is memory for them.

Any later call on a refused key looks like a repeat, and in a long overload on few keys nearly all did. So the age that a repeat keeps now fades with the time between the tries.

**Second cause.** The longest repeated call still took 4.9 to 6.3 s. The start of the load overflowed the queues, and most tries that failed later were never sent, as their rank's window had closed.

**Second fix.** Small calls start slowly, and one repeated call in 0.4 s passes the windows. The longest took 1.61, 1.69 and 1.69 s. Beside weak machines it is longer ([bug 1060](1060-overload-collapses-with-weak-machines.md)).

The first fix also ended the late results of a client that submits a few calls between collects. With 16 nodes, 32 keys and 40 s of overlapping pauses and cuts, its slowest took 3.2 s before and 1.83 s after, one run each.
