# A Python guest or snapshot closes under the loop that reads its log

Rank: 3. Status: fixed. Tests: `cases.processes.log_reader_outlives_python_guest`.

**Found by** a model testing the clients.

**How it showed.** In a healthy job, `for at, record in holdfast.attach().log("outputs").follow()` raised `Closed` at its first record. So did `read()`, also on `holdfast.open_snapshot(path)` (3 of 3 runs; 0 of 2 with the store in a variable). A scan and a ledger's `results()` worked.

**Promise.** store.py: a guest closes once nothing refers to it or to its handles. docs/api.md: `Closed` means that the job has closed, or that a restart has replaced this process.

**Cause.** In bindings/python/holdfast/log.py, the lambdas that `read` and `follow` give to `Records` hold only the native log. Nothing then refers to the `Store`, and its finalizer closes it. 1a94ae0c has it too (1 of 1).

**Fix.** `Records` refers to its store, as every other handle does.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** None.
