# A reset brings an erased ledger back, so the next of its name runs nothing

Rank: 1. Status: open. Tests: `cases.coordination.reset_revives_erased_ledger`.

**Found by** a model testing the fixes for erasures and resets.

**How it showed.** Eight ranks finished and retired 200 ledgers, and one rank erased each prefix after its own `retire`. A reset came afterwards. The loops of 39 new ledgers of those names ended well with no task run. None did if the erasure waited for all ranks.

**Cause.** Read. A rank that is still in `retire` leaves seals behind the erasure. The fix of bug 2529 disregards them only while `stood_after` is the last reset. After the next one, `find_copy` takes them for those of a ledger whose header was lost.
