# A Python daemon thread in a finalizer crashed its rank at a normal end

Rank: 1. Status: fixed. Tests: `users.threads`.

**Found** by a model that tried what the fix of [bug 2](002-daemon-thread-at-exit.md) had left as unseen. Two or three of four ranks died of SIGSEGV before their stores closed.

**Cause.** Before Python 3.12, any allocation can start the garbage collector, as when a queue's `collect` makes its results. That runs finalizers of unrelated objects.
If one has released the interpreter's lock when the program ends, Python unwinds the thread through the binding, which then frees objects without the lock.

**Fix.** The module is linked with a personality routine of its own (`bindings/python/thread_end.cpp`), which the unwinder calls for each frame before any destructor.
It keeps a thread that is being ended asleep, as Python 3.14 does itself. That covers pybind11's frames too, so the guards around single calls are gone.

**Not chosen.** Guarding each allocation cannot reach those in pybind11. Turning the collector off during a call changes the whole interpreter, and has the same gap.

**Test.** It fails before the fix. Without the linker's option, so does the test of bug 2.

**Cost.** None on a call's path. The linker must know `--wrap`.
