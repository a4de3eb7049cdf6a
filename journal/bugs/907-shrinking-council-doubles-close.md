# With two of five seats silent, `close` can wait 60 s for them, not 30

Rank: 3. Status: open. Tests: `cases.operator.two_silent_nodes_double_the_close`.

**Found by** a model testing the operator's tools.

**Cause.** The last call counts the seats that were silent in a round against the council as it is at the round's end. That has shrunk to three at 30 s, so the majority seems lost, and the wait begins again.

**A fix** is to count them against the council of the round's start. In a trial that passed the case and 4,000 seeds, but it came too late for a tester to try it.
