# `exit(3)` from a worker thread made a static store close instead of leave

Rank: 2. Status: partly fixed. Tests: `cases.clients.error_exit_from_thread_hangs_in_close`, `cases.clients.error_exit_from_thread_before_any_call`.

**Found** by a model testing the clients. The failed rank stayed up until all others had ended.

**Cause.** Exit handlers run latest first, so the store's destructor ran before the handler that learns the status. A destructor of the opening thread put ours
first again, but `exit` runs only those of its own thread.

**Fix.** The handler is also added again at the 1st, 2nd, 4th and so on up to the 4,096th call after `open`. One call after a static store is made is enough.

**Test.** The case fails on e3f1ec6 and passes now.

**Left.** A handler of the program's that is added after the last of those calls, and closes the store when another thread exits, still closes instead of
leaving.
