# A Python signal handler's `close` hung if it had interrupted `retire`

Rank: 2. Status: fixed. Tests: `cases.processes.handler_close_hangs_in_retire`.

**Found** by a model testing the clients. e3f1ec6 has it too. The whole job's close waited with it.

**Cause.** The scan in `retire` counted as work that `close` waits for, and ran handlers meanwhile. So did a guest's fetch of the view.

**Fix.** Only each step of the scan counts, and the fetch does not. No other scope holds `Session::Work` while handlers run; [bug 17](017-signal-handler-behind-batch.md) did the same for a submit.

**Test.** The case fails before the fix.
