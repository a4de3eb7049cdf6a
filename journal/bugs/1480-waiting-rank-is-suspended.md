# A rank that waited for a processor was suspended for silence

Rank: 3. Status: fixed. Tests: `sim.BusyProcessors.ARankThatWaitsForOneIsSuspendedOnlyIfThatLasts`, `runtime.ProcessState.*`.

**Found by** a run of 1,024 ranks on 128 cores, which suspended 26 single ranks while blocks moved. Each was back within seconds.

**Cause.** A rank of the suspect's node judged by its own timers whether the node was short of processor time. The kernel serves a rank that mostly sleeps at once, and makes one that codes or copies wait.

**Fix.** It also asks the kernel whether a thread of the suspect is runnable or waits for a page. Such a rank has 2 s. A stopped one is found as quickly as before.
A rank that hangs while another of its threads computes is now also found only after 2 s.
