# Python guests that were dropped without `close` were never freed

Rank: 3. Status: fixed. Tests: `cases.processes.dropped_python_guests_are_never_freed`.

**Found** by a model testing the clients. A function that attaches and gets ran out of descriptors at about its 170th call. e3f1ec6 has it too.

**Cause.** The finalizer that closes a store at exit kept it alive. Only a rank needs that.

**Fix.** A guest, or an opened snapshot, closes once nothing refers to it or to its tasks, queues, scans, checkpoints, ledgers and claims. It closes rather than
leaves, so writes that it has started still finish.

**Test.** The case fails before the fix. It also uses each kind of handle after its guest has been dropped.

**Cost.** Dropping a guest waits for its calls under way.
