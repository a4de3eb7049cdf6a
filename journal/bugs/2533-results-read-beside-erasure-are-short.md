# A ledger's results that are read beside its erasure are short, with no error

Rank: 1. Status: fixed. Tests: `cases.coordination.results_read_beside_erasure_are_short`.

**Found by** a model testing the clients and connectors.

**How it showed.** With no fault, eight ranks finished 100 tasks and summed the results, and rank 0 then erased the prefix. Within eight cycles another rank's sum was 61 to 85, with no error
(3 of 3 runs; 0 in 600 cycles with `retire` before the erasure). A rank that stores its total, as in the manual, would overwrite the right one.

**Cause.** `erase_prefix` takes pages, header and copies in no set order. `settled_among` counts an absent page as unclaimed if one copy of the header is still there.
Retiring writes its seals before it erases a page, and an erasure has no such first step.

**Fix.** A ledger's pages go in a second scan, after its header and the copies. See [erasing-recipes](../erasing-recipes.md).
That alone still failed the case, as a reader skipped its check while its last page stood. Now any missing page makes it check.

**Test.** The case passes, also with `--control`.
