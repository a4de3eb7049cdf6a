# A Python signal handler hung in a call on the handle whose call it had interrupted

Rank: 2. Status: fixed. Tests: `cases.processes.signal_handler_deadlocks_in_ensemble_call`.

**Found** by a model testing the clients, with a checkpoint's `put` and a claim's `renew` during a stall of 0.6 s. e3f1ec6 has it for the ledger.

**Cause.** Handlers run while a call waits, and ensemble calls wait with their handle's mutex held. So do a barrier's arrival and a guest's fetch of the view.

**Fix.** All four use `CallMutex`. While a thread holds one, handlers are put off, for up to 2 s. They then run, as Ctrl-C must end a long `retry_for`, and a call
of theirs that needs the same mutex ends `Unavailable`. Releasing the mutex around a handler would expose a change that is half made. Unwinding first needs to
know that a signal is pending, which Python does not tell without running its handler.

**Test.** The case hung before the fix. It checks that the handler's call succeeds after a short stall, and is refused in a long one.

**Cost.** Ctrl-C can take 2 s longer to end an ensemble call in a stalled job.
