# `renew` of a claim that stands, through another handle of the same ledger and store, is OK with 0, which means "taken over or finished"

Rank: 1. Status: fixed. Tests: `cases.coordination.renew_through_second_handle_denies_claim`, `recipes.SharedClaim.IsRenewedThroughAHandleThatLastSawAnEarlierOwner`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** Promise: ensemble.h: "Begins the lease afresh. `number` is 0 if the task has been taken over or finished, else 1." A claim is a plain struct, and `finish` takes it "through any handle of the ledger".
The second handle has claimed a task of the same page while a rank owned the other. That rank is killed, and the first handle takes its task over. With --control the claim is renewed through the first handle.

**Cause** (read): `Ledger::change` (src/recipes/ledger.cpp) judges the claim by the handle's cached page, and reads the page only if the cache lacks the slot, or a write conflicts. A cache with the slot's earlier owner says no, so `Ledger::renew` neither writes nor reads.

**Fix.** `Ledger::change` reads the page before it declines a change. Only a write that succeeds proves that the cached page was current.

**Test.** The case shows the fault at 1a94ae0c, and passes now, also with `--control`.

**Cost.** One get for a `renew` or `finish` that is false.
