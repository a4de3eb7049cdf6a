# After a stall, `erase_prefix` counted keys that another rank had erased

Rank: 1. Status: fixed. Tests: `cases.calls.erase_prefix_counts_keys_twice`.

**Found** by a model checking recorded calls. Two ranks together reported more erased keys than there were.

**Cause.** After an erase ended `Unknown`, each key that was absent by then was counted as its own.

**Fix.** Such an erase is settled, and only its own outcome counts. If that can no longer be known, the task ends `Unavailable`.

**Test.** The case fails on e3f1ec6 and passes now.
