# An `erase_prefix` that covers a ledger ends `Closed` if `close` is called while it runs

Rank: 3. Status: fixed. Tests: `cases.calls.close_cuts_erasure_of_ledger_short`.

**Found by** a model testing the clients in C and C++.

**How it showed.** With no fault, `task = store.erase_prefix(p); store.close(); task.wait()` raised `Closed`, though the keys were gone. The case showed it in 3 of 3 runs, and in 0 of 2 with no ledger under the prefix. With an array or checkpoints there, the task gave its count.

**Promise.** holdfast.h: `close` waits for a task's work. docs/api.md: after `Closed` a write did not happen.

**Cause.** The task's last step, `LedgerPages::erase_strays`, calls `SessionClient::keys_with`. That takes a `Session::Work` even for a task, which throws once `close` has begun. So the strays are not erased either. `held_crew` refuses a task in the same way, which `ArrayRemains::free` reaches if an upload is open (read). 1a94ae0c had no such last step (0 of 1).

**Fix.** One function says who needs a `Session::Work`, and a task never does. Scans and looks at the crew use it, as flights did.

**Test.** The case showed the fault before the fix, and passes now, also with `--control`.

**Cost.** None.
