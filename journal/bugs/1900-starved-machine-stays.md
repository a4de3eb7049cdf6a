# 1900: A machine that other programs starved stayed in

Rank: 2. Status: fixed. Test: `sim.Nodes/StarvedMachine.IsOutWithinFiveSecondsAndUntilTheOtherProgramsEnd`.

**Found by** a run of 1,024 ranks on 32 machines, with 80 busy loops on the four cores of one.

**How it showed.** The job's p99 rose to 250 to 600 ms for all 20 s, and a small call stalled for 2.13 s. One of the machine's four nodes was suspended, after 7.5 s.

**Cause.** A late node counted as merely busy if its machine's link carried a third of what a peer's could. A starved machine's link does. Under milder starvation its probes were not even late.

**Fix.** Surveys compare the share of a processor that ranks are offered, and ask whether programs outside the job are the cause: see [starved-machines.md](../starved-machines.md).
