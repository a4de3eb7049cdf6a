# A scan left out a user's key that contained the library's marker

Rank: 1. Status: fixed. Tests: `api.Boundary.AKeyThatAScanWouldLeaveOutCannotBeWritten`.

**Found** by a model reading the changelog against the header. `put` took a key with `\0holdfast1/` in it, and no scan listed it.

**Fix.** `put`, `put_if` and `add` refuse such a key. Reading and erasing one still work, so nothing that is stored becomes unreachable.

**Not chosen.** Escaping the marker would keep "any bytes", but an escaped key can exceed 1,024 bytes, a prefix can end within the marker, and stored keys would
need a migration that cannot tell whose they are.

**Test.** Without the check, the test's put succeeds.
