# An overloaded job with two weak machines serves almost nothing, and suspends healthy ranks

Rank: 2. Status: partly fixed. Tests: `sim.HarshOverload.SuspendsNoHealthyRankBesideTwoWeakMachines`, `sim.Admission.TwoWeakMachinesInAnOverloadAreNotTakenForSilentAndCostOnlyTheirShare`, `peer.Unanswered.ABurstAfterIdlenessBeginsWithAFewCallsAndGrowsWithEachPromptAnswer`, `runtime.LinkPair.AViewPassesTheCallsThatWaitForItsConnection`.

**Found by** a model testing stress. A job that could serve over 500 calls a second served 10 to 98.

**Cause.** The start of the load overflowed the weak machines' queues. Inquiries, dials, scouts and repeated rounds then kept them full without any useful call.

**Fix.** Small calls start slowly, and a rank whose answers are slow spends fewer messages on heartbeats, inquiries, surveys and repeats. `bench/flat_overload.py --weak 4` measures such a job.

**What is left.** After a step to several times its capacity, that job serves about a sixth of it for 5 s. [flat-overload.md](../flat-overload.md) has each rule and its figures.

The first test shows what is left, and is expected to fail. Simulated, on machines of 1,000 and 500 packets a second, it has 28 suspensions of healthy ranks, and a repeated call takes 9.5 s. With twice the packets it has none, and 1.7 s.
