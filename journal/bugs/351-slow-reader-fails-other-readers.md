# One reader on a slow link made other ranks' gets of the same block fail

Rank: 2. Status: fixed. Tests: `cases.links.slow_reader_fails_healthy_readers`, `sim.Transfer.ReadersPassOneOnASlowLink`.

A model testing the core had a rank on 20 Mbit/s keep reading 8 MiB. One in six gets of that key by ranks on sound links ended `Unavailable`.

**Cause.** The primary refers later readers to the first, and they left a source only if it fell silent.

**Fix.** Every 250 ms a referred reader works out whether it will be in time. If not, it asks the primary for a place, and changes over once it has one. The primary gives two places in all.
Letting every late reader go back to the primary was rejected: where the primary's own link is the slow one, they would share it, and none would finish.

A first version asked only once a reader had caught up with its source. That passed the simulated test, but 5 of 137 real gets still failed, as a slow link also sends slowly what it already has. Now none of 142 did, in each of three runs.

**Cost.** A block that a slow primary cannot send within one get may be sent twice. Two slow readers of one block can take both places.
