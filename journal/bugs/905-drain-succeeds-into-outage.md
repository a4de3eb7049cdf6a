# `drain` succeeded though a node had fallen silent meanwhile, and no range served

Rank: 2. Status: fixed. Tests: `cases.leaving.drain_succeeds_into_outage`.

**Found by** a model testing the operator's tools.

**How it showed.** Five nodes with three copies were drained to three, one of which had just fallen silent. The command said that the nodes could be switched off, while all ranges were unavailable.

**Cause.** It counted a range's listed holders, and a range keeps a suspended one listed if it cannot serve without it.

**Fix.** It also waits for such a range, unless all its holders are dead. The outage itself is [bug 906](906-silence-during-drain-stops-ranges.md).

**Test.** The case fails before the fix.

**Cost.** A drain now waits, up to its timeout, also for a range that is unavailable for another reason.
