# A reset brings an erased ledger back, so the next of its name runs nothing

Rank: 1. Status: fixed. Tests: `cases.coordination.reset_revives_erased_ledger`, `recipes.ErasedLedger`.

**Found by** a model testing the fixes for erasures and resets.

**How it showed.** Eight ranks finished and retired 200 ledgers, and one rank erased each prefix after its own `retire`. A reset came afterwards. The loops of 39 new ledgers of those names ended well with no task run. None did if the erasure waited for all ranks.

**Cause.** Read. A rank that is still in `retire` leaves seals behind the erasure. The fix of bug 2529 disregards them only while `stood_after` is the last reset. After the next one, `find_copy` takes them for those of a ledger whose header was lost.

**Fix.** A seal or copy is made unconfirmed, and so counts for nothing without the header. Its writer then looks for the header, and confirms it by a conditional put. An erasure ends by erasing each that no header owns.
A lost header is likewise made blank before the copies are read. See [ledger-keys](../ledger-keys.md#copies-that-outlive-an-erasure).

**Test.** The unit tests erase the ledger before each call of a retiring or an opening, and cut that process off before each later one.
All three fail at 20cf70d3. A first form of one passed there, as its loop ended after the first call.

**Cost.** Whoever makes a ledger writes each copy twice. `retire` makes 9 more gets, and a late one 8 fewer puts.

**Runs.** The case passes 6 of 6 runs side by side, and with `--control`.
