# A thread that outlasts a child's `run` drops its background put, and the child exits with 0

Rank: 1. Status: fixed. Tests: `cases.checkpoints.some_way_out_hides_a_failure`.

**Found by** a model fixing the ends of stores, in the first run of the table.

**How it showed.** A child of `multiprocessing` starts a thread and returns. The thread opens a store and starts a put. If it then leaves, a failure is printed, but the exit code is 0. If it only returns, the put and a rank's last snapshot are lost in silence.

**Cause.** A store ends in one of `multiprocessing`'s finalizers. Python runs those before it waits for the child's threads, and then calls `os._exit`. One that is added in between never runs.

**Fix.** A store that such a thread opens or leaves starts the `Closer` thread at once (`end_late_if_need_be`).

**Test.** The ways `child_thread` and `child_late`: 10 of their 12 cells exit with 0 and no step at 1a94ae0c, and none does now. Only Python 3.11 was run.

**Cost.** Such a guest stays attached until it is closed or the process ends, even if nothing refers to it.
