# A signal made Python's `Task.wait` hang, or lost results of a task, a queue, a scan or `finish`

Rank: 1. Status: fixed. Tests: `cases.processes.handler_hangs_in_task_wait`, `cases.processes.ctrl_c_loses_results`, `cases.coordination.interrupted_finish_is_true_for_nobody`.

**Found** by a model testing the clients. e3f1ec6 has it too.

**Cause.** Python runs a pending handler as a native call returns, before its value is stored. A handler that raised dropped the results that the call had taken: all of a task's,
up to 128 of a queue's, a page of a scan, or the news that `finish` had won. In `Task.wait` it also ran under a lock, which its own `wait` then needed.

**Fix.** Results have an owner before the native call returns. The native task keeps them, and has no lock that Python code runs under. `collect` fills a list, which the queue
keeps if an exception follows, and `finish` does likewise. The native cursor keeps its page, and a `for` takes each key from it, as that runs no handler.

**Test.** The cases fail before the fix. The second also interrupts a task and a scan.

**Cost.** A scan makes one native call for each key.
