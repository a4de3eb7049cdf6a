# With hops, waits sometimes wake seconds late after two cuts

Rank: 3. Status: open. Tests: `cases.core.waits_wake_late_after_two_cuts`.

It was a lead, and a model testing the core wrote the script: 16 ranks with four links each hold 2,000 waits each, and two links are cut. In 5 of 32 runs, some woke 3.5 to 6.5 s after their key's put. None was lost or wrong.

**The cause is not traced,** and no fix was tried.
