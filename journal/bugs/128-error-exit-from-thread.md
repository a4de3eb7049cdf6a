# `exit(3)` from a worker thread made a static store close instead of leave

Rank: 2. Status: fixed. Tests: `cases.processes.error_exit_from_thread_hangs_in_close`, `cases.processes.error_exit_from_thread_before_any_call`, `cases.processes.non_pie_error_exit_still_closes`.

**Found** by a model testing the clients. The failed rank stayed up until all others had ended.

**Cause.** Exit handlers run latest first, so the store's destructor ran before the handler that learns the status. A destructor of the opening thread put ours
first again, but `exit` runs only those of its own thread.

**Fix.** A store never closes during an `exit` whose status is unknown. No call of the C library says that `exit` is running, so `close` looks for it on the stack,
by address and by name. A model testing the fix found that the address alone fails in a program that is not position-independent and takes the address of `exit`.

- A destructor's close is put off: a handler that is added during `exit` runs next, and is told the status.
- A program's own call of `close` must be over when it returns, so it leaves. That is safe whatever the status.

A first fix only added our handler again at the 1st, 2nd, 4th and so on up to the 4,096th call after `open`, and missed later handlers. It stays, so that a
program's own `close` after `exit(0)` rarely has to leave.

**Test.** The first case fails on e3f1ec6, and the second after the first fix. The second also checks that a static store still closes after `exit(0)`.
