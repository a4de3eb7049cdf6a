# A queue handed over the result of a wait of 1.5 s after 2.9 s

Rank: 3. Status: fixed. Tests: `cases.calls.queue_wait_result_late`.

**Found by** a model that checked a record of calls against the promises. e3f1ec6 has it too.

**Cause.** The fix of bug 20 lets a submit wait for room only until the queue's oldest result is due. It gave every wait its timeout and then a call's deadline, but a wait
of up to 2 s is due within 2 s. A wait that had succeeded did not count at all.

**Fix.** A short wait counts like any other call, and is due at its timeout if that is later than a call's deadline.

**Cost.** Behind a short wait, a submit that finds no room gives up sooner, as it does behind a get.
