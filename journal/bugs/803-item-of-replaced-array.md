# Python's `store[key]` raised `InvalidArgument`, or never ended, if a large array was replaced while it read

Rank: 2. Status: fixed. Tests: `cases.arrays.item_of_replaced_array_is_invalid`, `recipes.LargeArray.AsOneValueItGivesWayToAPlainPut`, `recipes.LargeArray.AsOneValueItIsReadBesideABusyWriter`.

**Found by** a model testing the clients, in 3 of 11,880 reads beside plain puts. The fixer found the second form in the code, and showed it only in the unit test.

**Cause.** `get_as_one_value` sees a head and then calls `get_array`, which refuses a plain value that has come since. It also threw away a whole read of any version but the one that it had seen first, without bound.

**Fix.** It begins again if the key has changed under that refusal, and takes whichever version `get_array` has read.

**Cost.** None.
