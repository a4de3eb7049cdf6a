# A signal made Python's `Task.wait` hang, or lost results of a task, a queue or a scan

Rank: 2. Status: fixed. Tests: `cases.clients.handler_hangs_in_task_wait`, `cases.clients.ctrl_c_loses_results`.

**Found** by a model testing the clients. e3f1ec6 has it too.

**Cause.** Python runs a pending handler as a native call returns, before its value is stored. A handler that raised dropped the results that the call had taken: all of a task's,
up to 128 of a queue's, or a page of a scan. In `Task.wait` it also ran under a lock, which its own `wait` then needed.

**Fix.** Results have an owner before the native call returns. The native task keeps them, and has no lock that Python code runs under. `collect` fills a list, which the queue
keeps if an exception follows. The native cursor keeps its page, and a `for` takes each key from it, as that runs no handler.

**Test.** Both cases fail before the fix. The second also interrupts a task and a scan.

**Cost.** A scan makes one native call for each key.
