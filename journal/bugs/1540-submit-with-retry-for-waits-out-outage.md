# With `retry_for`, a long asynchronous batch did not return during an outage

Rank: 3. Status: fixed. Tests: `runtime.Room.AQueueBehindAnOutageDoesNotHoldUpASubmitWithRetryFor`, `peer.Unanswered.AQueueBehindAnOutageIsToldFromOneThatMoves`.

**Found by** one failure of `cases.calls.many_pending_ignore_retry_for` on crowded cores.

**Cause, by reading.** A queue that has stood for 0.8 s counts as overload, and makes a submit wait until it is short. A slow caller's own batch was such a queue, and with `retry_for` the wait lasted as long as the outage.

**Fix.** While nothing has been answered since the queue began, small calls with `retry_for` wait only for memory.
