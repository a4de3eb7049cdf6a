# A large `put_array` took effect twice, and undid a later `put_if`

Rank: 1. Status: fixed. Tests: `cases.arrays.put_array_takes_effect_twice`.

**Found by** a model that tried to break the fix of [bug 96](096-chunks-never-freed.md), which caused it.

**Cause.** A writer was paused between its commit on an absent key and the confirmation, and a plain write replaced its head. The caretaker's round then made the upload void, which the writer takes for a commit that never counted.

**Fix.** That round changes no upload that is not confirmed. It frees only those that were, and that the key no longer names.

**Cost.** None for writers that live. A dead writer's upload is left to the collector of notes, or to the key's next write as an array.
