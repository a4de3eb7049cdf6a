# A Python signal handler's call waited behind the batch that it had interrupted

Rank: 2. Status: fixed. Tests: `cases.processes.signal_handler_deadlocks_behind_batch`.

**Found** by a model testing the clients.

**Cause.** Handlers run while a submit waits for room. That submit kept the head of the line, and counted as work that `close` waits for.

**Fix.** While a submit runs the user's code, others may pass it in the line, and only its calls that have started hold up `close`. Its other calls then end
`Closed`.

**Test.** The case fails on e3f1ec6 and passes now.

[Bug 139](139-handler-drains-queue.md) does the same for `collect`.
