# A paused node was reported as drained, and then came back with copies

Rank: 3. Status: fixed. Tests: `cases.leaving.drained_paused_node_comes_back`, `sim.Drain.APausedRankStaysOutWhenItWakes`.

**Found by** a model checking histories.

**How it showed.** The node woke after `drain` had returned, and was a holder again.

**Cause.** Only a rank itself could ask to leave, so nothing recorded the drain of one that was silent.

**Fix.** The council marks it ([bug 31](031-concurrent-drains.md)). It takes no role again, and is put out once it wakes. The case failed
before and passes now.
