# With default settings, a second `open` after a requeue still went back to the old snapshot

Rank: 1. Status: fixed. Tests: `cases.series.second_open_goes_back_without_series`.

**Found by** a model that tried to break the fix of bug 262. e3f1ec6 has it too.

**How it showed.** The second phase found the first one's finished ledger, and ran none of its tasks.

**Cause.** If the run had saved nothing since, the store fell back on `HOLDFAST_RESTORE`, which `launch` had set for the first store.

**Fix.** A later store that does not save itself ignores that value, and begins empty as it does without a requeue.

**Cost.** None is known.
