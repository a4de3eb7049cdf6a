# A large put from a rank that kept being cut off never ended once blocks were coded

Rank: 3. Status: fixed. Tests: `cases.overload.large_put_restarts`, `sim.ALoneWriter.ThatKeepsBeingCutOffGoesOnWithWhatItsPrimaryHas`.

An existing case found it when coding became the default: 18 MiB were sent for a put of 8 MiB, which ended `Unavailable` after 30 s.

**Cause.** After a cut the caller sent the block to its primary. Once it seemed well again, its next try scattered the fragments instead. So its bytes were shared between two ways, and neither finished.

That was only half of it. Each cut also counted against the direct link, so every later try went by another hop, which began from nothing. Whole copies had that fault too, but the case
needed only two of its spells of connection with them.

**Fix.** A primary that has part of a block pulls the rest. A rank that has just heard from nobody, or has been suspended for silence, does not blame the link (`peer/own_silence`).

| Rule | The case, in seconds |
|---|---|
| The first alone | Fails at 30 |
| That, and detours end with a view that suspends the rank | Fails in 6 of 6 runs, as the tries were made during the cut. Simulated whole copies went from 30 to 9 |
| **Both** | 21.4 to 22.0 in 7 runs. Whole copies took about 8 |

The first spell is still spent on fragments that are never used.
