# In an overload, a call that is repeated through a queue starves

Rank: 3. Status: partly fixed. Tests: `runtime.Room.ALongQueueMakesSmallCallsWaitAndThenLeavesThemToTheRank`.

**Found by** a model testing stress. At twice a job's capacity such a call took 10.5, 11.1 and 20.0 s, and a blocking one 1.8 and 2.8 s.

**Cause.** While the window was full, a submit waited for room and then ended its calls itself. The rank never saw them, so it did not know the next try for a repeat.

**Fix.** A submit of small calls now waits only while 2,048 are queued. When its patience ends, it hands them to the rank if there is memory for them.

Any later call on a refused key looks like a repeat, and in a long overload on few keys nearly all did. So the age that a repeat keeps now fades with the time between the tries.

**What is left.** The longest repeated call now took 5.5, 6.3 and 4.9 s, beside a build on the same cores, against a goal of 3 s. The rest was not traced.
