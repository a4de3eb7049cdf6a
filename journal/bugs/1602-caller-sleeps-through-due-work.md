# A caller that ran the loop slept through work that was due

Rank: 3. Status: fixed. Tests: `runtime.Loop.ACallerThatRunsTheLoopDoesNotSleepThroughWorkThatIsDue`.

A model checking the promises found that the scenario `shaped_blocks` wrote no value above 32 MiB once blocks were coded. In a calm job a coded put took 21 ms a MiB,
so 64 MiB never met its deadline on links of 2 Gbit/s. Benchmarks keep every rank busy, which hid it, and the simulator has no such loop.

**Cause.** The coder works in steps, and asks to run again at once. The loop set its alarm for that. A blocking caller then set the alarm for its own deadline, which replaced
the first, as its time had come. So each step waited for the next heartbeat.

**Fix.** The caller sets the alarm for the earlier of the two.

| Seconds for a put on loopback, 16 nodes, two runs | Before | After | Four whole copies on 8 nodes |
|---|---|---|---|
| 8 MiB | 0.22, 0.13 | 0.03, 0.03 | 0.05, 0.03 |
| 64 MiB | 1.36, 1.42 | 0.21, 0.15 | 0.27, 0.22 |
