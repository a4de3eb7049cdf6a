# A Python daemon thread in `put_many` crashed its rank at a normal end

Rank: 1. Status: fixed. Tests: `cases.processes.python_daemon_batch_crashes_exit`, `users.threads`.

**Found** by a model testing the clients. Four to six of six ranks died of SIGSEGV at the end of their script, before their stores closed, and 300 acknowledged
results were lost.

**Cause.** At exit CPython ends a daemon thread with `pthread_exit` wherever it next takes the interpreter's lock. The binding guarded only its own release of
the lock. But any Python code can release it, and a batch runs the user's generator. The unwinding then freed objects without the lock, beside the finalizing
main thread.

**Fix.** Such a thread is kept asleep where it is. At first each call that can run a user's Python code was guarded, which missed the garbage collector.
[Bug 550](550-daemon-thread-in-finalizer.md) replaced those guards by one rule.

**Not chosen.** Iterating in Python would have mended only the generator, and doubled the cost of converting a call. Waiting in the exit handler until no thread
is inside the binding hangs on a generator that blocks.

**Test.** The case fails on e3f1ec6 and passes now.
