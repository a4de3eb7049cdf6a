# On a rank with no processor time left, a repeated call waits for 5 to 7 s

Rank: 3. Status: partly fixed. Tests: `sim.HarshOverload.ServesARepeatedCallWithinTwoSecondsOnBusyProcessors`, `peer.Unanswered.SoDoesTheNextRepeatedCall`, `peer.Unanswered.AWaitForAProcessorDoesNotHideThatACallIsRepeated`, `peer.Unanswered.ARankThatHearsManyPacketsDoesNotHoldBackAFewTinyCalls`.

**Found by** simulating an overload of the processors, after a repeated call had waited 8 s on 1,024 real ranks.

**Causes.** The rank's window closed for a delay that others' calls caused. Its waits for a processor faded a repeat's age. And a repeat that may pass the window was not looked at once another call had found no room.

**What is left.** The longest such call takes 3.4 to 4.3 s (simulated). [flat-overload.md](../flat-overload.md#repeated-calls-where-processors-are-the-limit) has each rule's gain.

The first test shows that, and is expected to fail: 16 of its 2,015 repeated calls take over 2 s (simulated).

**Traced again.** Of 21 late calls in one seed, 13 began at the rank of the hottest keys or were first sent to it. That rank has no processor time left, and each message to it waits 0.3 s.
Its own puts stayed unsent for 2.3 to 2.6 s, as their first try is one of the flood. Others' puts crossed its queue three times, and took 1.6 s once sent.
Each alone nearly fills the 2 s, so admission cannot cure it. The rank would have to read repeats and rounds ahead of the flood's requests, which was not tried.
