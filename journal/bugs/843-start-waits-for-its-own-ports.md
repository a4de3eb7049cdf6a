# After a killed job, the next one on the same ports waited 5 s for itself, or never started

Rank: 3. Status: fixed. Tests: `cases.snapshots.start_waits_for_its_own_ports`, `cases.series.silent_store_uses_up_next_start`.

**Found by** a model that tried to break the fix of [bug 740](740-nested-run-saves-in-jobs-series.md), which caused it.

**How it showed.** With `HOLDFAST_PORTS` or a rendezvous, and a new `HOLDFAST_DIR`, `open` took 5 s. With a `HOLDFAST_TIMEOUT` of 5 s it failed in every later run, and blamed the network. So it did after a store that really was silent.

**Cause.** Rank 0 answered nobody while it asked the series' last store. It had that store's port, and so took itself for a silent rank of it. The wait also counted against the start's timeout.

**Fix.** In a job that saves itself, rank 0 chooses its snapshot on another thread, and goes on answering. A store gets at most a quarter of the timeout to answer.

**Cost.** With a timeout below 20 s, a paused store counts as ended sooner. With one below 12 s, a store that is ending gets a quarter of it, not 3 s, before the next is refused.
