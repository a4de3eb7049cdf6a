# On a rank with no processor time left, a repeated call waits for 5 to 7 s

Rank: 3. Status: partly fixed. Tests: `sim.HarshOverload.ServesARepeatedCallWithinTwoSecondsOnBusyProcessors`, `peer.Unanswered.SoDoesTheNextRepeatedCall`, `peer.Unanswered.AWaitForAProcessorDoesNotHideThatACallIsRepeated`, `peer.Unanswered.ARankThatHearsManyPacketsDoesNotHoldBackAFewTinyCalls`.

**Found by** simulating an overload of the processors, after a repeated call had waited 8 s on 1,024 real ranks.

**Causes.** The rank's window closed for a delay that others' calls caused. Its waits for a processor faded a repeat's age. And a repeat that may pass the window was not looked at once another call had found no room.

**What is left.** The longest such call takes 3.4 to 4.3 s (simulated). [flat-overload.md](../flat-overload.md#repeated-calls-where-processors-are-the-limit) has each rule's gain.

The first test shows that, and is expected to fail: 16 of its 2,015 repeated calls take over 2 s (simulated).
