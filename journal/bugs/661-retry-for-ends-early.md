# A call with `retry_for` ended early on a rank that had been paused

Rank: 3. Status: fixed. Tests: `cases.calls.retry_for_ends_early_after_pause`, `peer.Unanswered.CallsWithRetryForGetAllTheirTimeOnALateAndOverloadedRank`.

A model testing the core found it with its checker: after a pause of its own rank, a get with `retry_for=4` ended `Unavailable` at 3.45 s. The last release does so too.

**Cause.** A rank whose timers run late ends calls up to 0.6 s sooner, so that they still return within 2 s. It did that to calls with `retry_for` too, which have no such bound: those under way, those that wait for admission, and settles.
Under overload, admission also turned such a call away once it had too little time to start, up to 0.8 s before that.

**Fix.** No margin applies to a call with `retry_for`. One that is too late to start leaves its line, and ends at its deadline.

**Cost.** On a starved rank such a call may return after its `retry_for`, by the caller's wait for a processor.
