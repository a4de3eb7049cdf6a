# A flood of gets of a few hundred coded blocks gets a tenth of what the links carry

Rank: 3. Status: fixed. Tests: `sim.NodeLine.AFloodOfGetsOfFewKeysGetsMostOfWhatTheLinksCarry`.

**Found by** the load of `sim.NodeLine.AFloodOfGetsThatRepeatsNothingGetsMostOfWhatTheLinksCarry`, with 400 keys instead of 2,000. It was not tried on real processes, or before the nodes had lines.

**How it showed.** The simulated readers got 0.06 to 0.12 of what the links carry. With 2,000 keys they get 0.76.

**Cause.** Three reads that were each within 10 s of the last made a block hot, and tries that were turned away counted too. So the primaries gathered every block, outside any line, and then served it from one link.

**Fix.** Primaries' gathers wait in the node's line. A large block is hot only if several ranks of one node, or twice as many as it has data rows, read it within about a second. [uploads.md](../uploads.md#hot-blocks) has what each gains.

**Cost.** Readers that come one after the other each gather for themselves. A flood on 20 to 100 keys still gets only about half of what the links carry, as one of whole copies does.
