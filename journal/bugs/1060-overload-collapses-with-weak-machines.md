# An overloaded job with two weak machines serves almost nothing, and suspends healthy ranks

Rank: 2. Status: partly fixed. Tests: `sim.HarshOverload.SuspendsNoHealthyRankBesideTwoWeakMachines`, `sim.Admission.TwoWeakMachinesInAnOverloadAreNotTakenForSilentAndCostOnlyTheirShare`, `peer.Unanswered.ABurstAfterIdlenessBeginsWithAFewCallsAndGrowsWithEachPromptAnswer`, `runtime.LinkPair.AViewPassesTheCallsThatWaitForItsConnection`.

**Found by** a model testing stress. A job that could serve over 500 calls a second served 10 to 98.

**Cause.** The start of the load overflowed the weak machines' queues. Inquiries, dials, scouts and repeated rounds then kept them full without any useful call.

**Fix.** Small calls start slowly, and a rank whose answers are slow spends fewer messages on heartbeats, inquiries, surveys and repeats. `bench/flat_overload.py --weak 4` measures such a job.

**What is left.** After a step to several times its capacity, that job serves about a sixth of it for 5 s. [flat-overload.md](../flat-overload.md) has each rule and its figures.

The first test shows what is left, and is expected to fail. Simulated, on machines of 1,000 and 500 packets a second, a repeated call takes 10 s. With twice the packets it took 1.7 s.
Its 28 suspensions of healthy ranks are [gone](../overflow-or-loss.md), which the test now demands. They had also ended the overload, so the job now serves about 20 calls a second for 10 s, and about 400 from the 18th second on.

**Measured cause of the rest.** The two weak machines can pass 2,000 packets a second. In the overload's sixth second they are sent or send about 950 messages of inquiries and surveys, 220 heartbeats, and 620 of calls and rounds.
Parts of the detector were switched off, in one seed each:

| Off | Served a second, after 7 s | The longest repeated call, s |
|---|---|---|
| Nothing | 14 | 9.9 |
| Surveys of speed, and probes of loss | 75 | 8.9 |
| Those, and path tests | 108 | 8.7 |
| Those, and all suspicions | 159 | 8.2 |

So one budget for all probes would serve up to ten times as much, but would not end the stall. The 64 repeated puts a second have five copies each, and with the heartbeats they take most of those links.

**The test's job is still opening its links** when the two machines slow down, which a model testing noise found. Until its twelfth second the lasting links' probes are a quarter of those machines' messages, and the links are 90% full before any flood.
Simulated, in one seed each, with an overload of 20 or 30 s:

| The overload begins after, s | Flood, calls a second | The longest repeated call, s | Light calls that fail | Served a second at its end |
|---|---|---|---|---|
| 8 | 1 | 14.0 | 31% | |
| 40 | 1 | 1.1 | 0 | |
| 8 | 5,000 | 15.9 | 82% | 400 |
| 40 | 5,000 | 11.5 | 78% | 465 |
| 8, with the false suspensions | 5,000 | 14.0 | 49% | 870 |

So there are two collapses. One needs no flood, and is absent once the links are open. The other comes with the step, and ends by itself.
In its fifth and sixth seconds, probes of speed are half of those machines' messages. With a start after 8 s, two thirds of them belong to trials of rate.
No cure was tried. Each node spaces its own trials, but nothing limits how many nodes try one link at once.
