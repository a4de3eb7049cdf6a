# A snapshot whose seal had been lifted passed for one with every write

Rank: 1. Status: partly fixed. Tests: `cases.series.lifted_seal_passes_without_its_mark` (expected to fail), `cases.series.lifted_seal_passes_for_every_write`.

**Found by** a model reading the launcher.

**How it showed.** A restart joined during the last save, and put a key. All ranks were killed, and the next job resumed without it.

**Cause.** The snapshot was published with the number of its seal all the same.

**Fix.** The store marks it as `reopened`. A restart does so before its `open` returns, and the saver and its deputy do when they see the seal lifted.

**Not chosen.** Making the seal final before publishing needs a conditional seal in the protocol, and turns away a restart that has work to do.

**The limit.** If the rank returns from a suspension, the mark follows by the saver's next look, 20 ms later. A kill of all ranks within that time, or a file system that takes no mark, leaves none.
