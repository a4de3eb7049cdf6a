# After a failed append or checkpoint put, one of other bytes with the same hash is dropped

Rank: 1. Status: fixed. Tests: `cases.coordination.write_of_same_hash_is_taken_for_repeat`, `recipes.Logs.AnotherRecordOfTheSameHashIsNoRepeat`.

**Found by** a model that traced bug 2058's cause through the code, at 1a94ae0c.

**Cause.** `RecordLog::hash_with` used XXH3-64, and `CheckpointWriter` used `std::hash`.

**Fix.** Both use a `SecretHash`, as does the list of claims that never reached their program.

**Test.** The case shows both faults at 1a94ae0c, and passes now.

**Cost.** Poly1305 in place of XXH3 for each appended record.
