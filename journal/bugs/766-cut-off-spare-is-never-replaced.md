# Ranks that had moved to a spare with no network never moved on

Rank: 3. Status: fixed. Tests: `cases.launching.spare_without_network_is_never_replaced`, `batch.Dispatch.ASpareThatIsCutOffMustEndItsRanksBeforeTheyCanShutTheNextOut`.

**Found by** a model testing the operator's tools. It had been a lead.

**Cause.** The spare still reported through the file system. Its ranks' silence did not count, as a program may take long to open the store.

**Fix.** Until they have opened, the spare tries to attach, and reports whether it can. One that cannot for `--lost-after` is lost like any silent node, and must end its ranks once they have moved on.
A program that took 20 s to open, with `--lost-after 3`, stayed on its healthy spare.

**Cost.** One attach a round from such a spare. A failed one takes 5 s, so the move comes that much after `--lost-after`.
