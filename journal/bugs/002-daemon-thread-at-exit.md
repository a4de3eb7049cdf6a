# A Python daemon thread in `put_many` crashed its rank at a normal end

Rank: 1. Status: fixed. Tests: `cases.clients.python_daemon_batch_crashes_exit`, `users.threads`.

**Found** by a model testing the clients. Four to six of six ranks died of SIGSEGV at the end of their script, before their stores closed, and 300 acknowledged
results were lost.

**Cause.** At exit CPython ends a daemon thread with `pthread_exit` wherever it next takes the interpreter's lock. The binding guarded only its own release of
the lock. But any Python code can release it, and a batch runs the user's generator. The unwinding then freed objects without the lock, beside the finalizing
main thread.

**Fix.** `parking_at_exit` in `gil.h` keeps such a thread asleep where it is. The binding's calls that can run a user's Python code go through it: iteration,
buffers, `__index__`, the test for masks, making an exception, and dropping a user's object, whose finalizer may be Python code. The last needed a holder of our
own, as pybind11's destructor is `noexcept` and would abort.

**Not chosen.** Iterating in Python would have mended only the generator, and doubled the cost of converting a call. Waiting in the exit handler until no thread
is inside the binding hangs on a generator that blocks.

**Test.** The case fails on e3f1ec6 and passes now.

**Left.** Before Python 3.12, any allocation can start the garbage collector, and so a finalizer of an unrelated object. If that releases the lock just as the
interpreter ends, while the binding makes a result, the same unwinding happens. We have not seen it.
