# A task could be finished with the bare head of a large array

Rank: 1. Status: fixed. Tests: `users.conversions`.

**Found by** a model reviewing the clients. `finish` said OK, and the result had none of the elements.

**Cause.** Only a plain `put` refused such a value.

**Fix.** `finish` refuses it too, and the claim stands.
