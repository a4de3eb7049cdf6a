# A ledger's ID in its keys

A handle must carry on after a reset that takes its ledger's header, and stop after an erase. The first answer ([identity-by-likeness](identity-by-likeness.md)) kept the ID only in the header, and left bugs 2196, 2444 and 2445.

| Option | Why not |
|---|---|
| A count of a name's erasures, outside the prefix | It stays for ever, and a reset may take it too |
| The ID as a field of each page | Written, but never run. A ledger with no claim yet has no page to keep the ID, and the pages that busy workers write during an erase would pass for what a reset has spared |
| **The ID in the keys' names, and copies of the header** | Chosen |

What an old handle writes is now nothing to the next ledger, wherever it was paused. The eight seals with fixed names are the exception, so they count only if their value has the ID.

The copies never change, so an erase takes them all, though it spares keys that are written meanwhile. A reset of half of all ranges takes the header and 16 copies about once in 2^17.
They also spread the check that each page needs, and so replace the rule by which a handle trusted its last page.
The process that makes the header writes them. If it fails to, the first claim does ([bug 3165](bugs/3165-ledger-opened-in-outage-is-lost-to-reset.md)).

The ledgers of earlier releases have the ID 0 and keep their keys. They get copies when they are opened.

## Copies that outlive an erasure

A process that is late can write seals, copies or a lost header after the ledger was erased, and the next reset made those count (bug 2741).

| Option | Why not |
|---|---|
| The late writer erases its own | It may die first |
| The erasure leaves a mark | It stays for ever, and the reset may take it |
| **Make the key, look for the header, and then confirm the key by its version** | Chosen. Pages have the same rule |

A key that was made before the header went is found by the erasure's last scan. One that was made later is never confirmed. It takes a few bytes until the name is retired or erased again.

## A failure that was not explained

`test_ranks_that_wake_after_the_ledger_was_retired_finish_none` failed once before this change, and its output was not kept. It passed 46 runs, ten at once on one core, and 8 with pauses of 1 to 65 s at three of its steps. It now prints what the woken ranks said.
