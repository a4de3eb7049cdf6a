# A flood of gets of a few hundred coded blocks gets a tenth of what the links carry

Rank: 3. Status: open. Tests: none yet.

**Found by** the load of `sim.NodeLine.AFloodOfGetsThatRepeatsNothingGetsMostOfWhatTheLinksCarry`, with 400 keys instead of 2,000. It was not tried on real processes, or before the nodes had lines.

**How it showed.** The simulated readers got 0.06 to 0.12 of what the links carry. With 2,000 keys they get 0.76.

**Cause,** read but not traced. When several ranks read a block at once, its primary gathers it for them. Those gathers are not in the node's line, so nothing bounds them, and they are late together.

**Likely fix.** Put them in the line for incoming blocks. See [uploads.md](../uploads.md#what-is-left).
