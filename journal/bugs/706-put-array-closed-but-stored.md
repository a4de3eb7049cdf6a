# A large `put_array` ended `Closed`, though it had replaced the array

Rank: 1. Status: fixed. Tests: `cases.arrays.put_array_closed_but_stored`.

**Found** by a model testing the clients, in 9 of 150 puts whose store another thread closed. e3f1ec6 has it too.

**Cause.** After its commit the put frees the old chunks, and ignores calls that fail. But a closing store refused them with an exception of the C boundary, which the recipes do not know.
So did a guest whose view did not come.

**Fix.** A session gives the recipes `CallFailed` for both, as for any failed call.

**Test.** The case fails before the fix.
