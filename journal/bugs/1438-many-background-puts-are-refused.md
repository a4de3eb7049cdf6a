# While 64 handles have background puts under way, another's is refused despite `retry_for`

Rank: 3. Status: fixed. Tests: `cases.checkpoints.many_background_puts_are_refused`.

**Found by** a model [checking a lab's calls](../lab-calls-checked.md).

**How it shows.** A process that saves 70 models during a failover gets `Unavailable` at once from the 65th `start_put`. The message names the limit, and nothing is lost.

**Cause.** Each handle's queue takes one of the store's 64 threads for tasks. The put should wait for one, or the queues should share them.

**Fix.** `start_put` waits for one of the 64 places, before it copies the part, as it does for its handle's earlier step.

**Test.** The case was expected to fail until the fix, and passes with it, also with `--control`.

**Cost.** It blocks for that long.
