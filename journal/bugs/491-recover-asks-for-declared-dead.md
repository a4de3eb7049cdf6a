# With two seats left, `recover` demanded an answer from a node that was already declared dead

Rank: 3. Status: fixed. Tests: `cases.recovery.recover_asks_for_declared_dead`.

**Found by** a model testing the operator's tools.

**How it showed.** Of three nodes one died and was named to `recover`. When a second died, `recover` failed until the first was named again, though the manual says that it can be left out.

**Cause.** Two tests stood for one question. The ranks known to be dead were forgotten unless the dead held most seats, but all ranks had to vote unless the survivors did. With two seats and one dead, neither do.

**Fix.** Both places ask `council_survives`. Those that are left out are still probed first, and no view can have been decided without a surviving seat, which votes.

**Cost.** Such a recovery takes half a second of probing.
