# Telling a new ledger from a retired one after a reset

A retired ledger keeps 9 keys, and any one of them shows that it is retired. A name with none was taken for new. After 11 of 12 nodes were lost and `recover --reset-lost` had run,
59 of 1,000 retired ledgers handed their tasks out again ([bug 383](bugs/383-retired-ledger-ran-again.md)).

The bug's file said that no rule could refuse those names without refusing new ledgers. That is true, but only few need be refused: **absence proves nothing in a range that was reset, and it is proof in any other.**

| Option | Of 1,000 retired ledgers, run again | New names refused |
|---|---|---|
| As it was | 59 | None |
| More seals | Not built. Fewer, but some for any number | None |
| Refuse every absent name after a reset | Not built. None | All, for good |
| Refuse a name whose 9 keys all lie in ranges that this job has reset | None in that job. A restored job knows of no such range | f^9, for a share f of the ranges |
| **The same, with the ranges carried through snapshots** | None, also after three restores and a second reset | The same, by calculation 0.2% at a half and 7.5% at three quarters |

## Carrying the ranges

A key's range is its hash modulo the job's size. So we were wrong to plan for spans of hashes: a range is a remainder, and means nothing in a job of another size. The list has an entry for each size of job that had a reset,
with that job's ranges. It grows only with the number of distinct sizes, and a job that never had a reset has none.

| Where it is kept | Result |
|---|---|
| In keys of the store | The next reset could take them |
| In the manifest, or in the file `reset` | Earlier releases would refuse the first, and misread the second |
| **In a new file, `reset-ranges`, and in the restored job's view** | Format 1 stays. Restarts and guests get it with the view |

A damaged list fails the restore, since passing over it would bring the bug back unseen. A missing one cannot, as no earlier release wrote it.

## The same mistake in `retire`

`retire` took a missing header for an erased ledger, and succeeded without writing a seal ([bug 3720](bugs/3720-retire-after-reset-retires-nothing.md)). The rule above does not catch that: one of the 8 seals' ranges is usually whole, and rightly has no seal.
So 15 of 2,000 ledgers ran again. `retire` now asks the same question of the header's range.

## Snapshots of earlier releases

When 3d83c52e did the reset and saved the snapshot, the same 59 ledgers ran again in a job restored from it, as that snapshot has no list. We looked for a way to derive one.

| Option | Why not |
|---|---|
| Count every range as reset | No new ledger could ever be opened in that data or its descendants |
| Count a range as reset if it has no key from before the first reset | So does a range that is empty, or whose keys were all rewritten, which ends as the row above. It also misses a range that lost only its older keys, and a reset in a job of another size |

So such a snapshot is restored as it is, and the manual says which names not to open.

## Second reading

A model tried to refute the proofs.

- **Ledgers of e3f1ec6: refuted.** A store that has lost both their keys is indeed like one that never had them. But the store sees them first, in the restore, and can add the other seals ([bug 3780](bugs/3780-old-retired-ledger-runs-again.md)).
  Adding them when the ledger is opened would miss those that nobody opens, and a sweep after the restore could come after a reset. Asking only 2 keys in all such data would refuse a quarter of new names once half of the ranges were reset.
  The sample was restored and saved twice, and 3d83c52e restored the result. Seals that a repeated `retire` had written kept their versions in 3 restores of 3.
- **Snapshots with no list: it stands.** The keys were gone before this release saw the data.
- **[Bug 1120](bugs/1120-bad-task-takes-the-store.md): it stands.** Its test kills all ranks, so 6 of 8 were killed too, in one run. The survivors' reads of 200 keys, `progress` and the claims were `Unavailable`, and `finish` was `Unknown`.
