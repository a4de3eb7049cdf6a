# A get of a large value from a healthy range was refused at rest

Rank: 2. Status: fixed. Tests: `peer.Unanswered.AReadThatAHopGaveBackIsSentAgainThoughAnotherWasToldToRest`, `transfer.BlockEnds.ARanksSilentProcessDoesNotHoldUpTheBlocksOfItsNextOne`.

The seed search found it twice ([seeds-that-failed.md](../seeds-that-failed.md)). The traces showed two causes, and neither was the one guessed then.

**Seed 140110538.** No answer was lost. The get waited 0.8 s at a hop, whose window an earlier flood had closed, and was given back. The answer to another get then told the origin to rest from that range for 1.5 s, and the rest outlasted the call.
A read's second attempt after a refusal no longer rests. Later attempts do, so a rest still bounds the load.

**Seed 130121138.** A replaced process that still ran had offered blocks. Nothing is sent to such a process, so their pulls became overdue. The window counted that against the rank, and so passed over the blocks of the rank's new process.
It now counts by process, and an offer from a replaced one is ignored.

Other fixes have moved both seeds' schedules. So the two changes were also applied alone to the old code, where both seeds then pass. Both unit tests fail on the old code.
