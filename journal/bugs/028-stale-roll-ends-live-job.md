# A rank in `close` that woke from a pause ended a live job, after a rolling restart

Rank: 1. Status: fixed. Tests: `cases.leaving.stale_roll_ends_live_job`, `membership.Close.ARankThatSleptThroughARollingRestartEndsNobody`, `membership.Close.NoRankTakesTheWordOfAFileWhileItsCouncilRuns`.

**Found by** a model testing membership.

**How it showed.** Every other rank was restarted while one slept in `close`. It woke, and within a second all calls of all ranks ended
`Closed`.

**Cause.** In its old view every other process had exited, so its roll call was complete at once. All ranks believed its farewell, and it
marked the record as finished.

**Fix.** Three rules, each of which holds without the others:

- A roll ends the job only after a fresh reading of the record and the restart notes. A process that its view lacks, and that may run, stops it, and is asked for its view.
- A farewell says what it rests on. One that rests on a roll in an older view than the receiver's is ignored.
- The record's word, first or second hand, is believed only if no majority of the council answers that it runs (`lifecycle/hearsay`).

The case failed before and passes now.

**What was tried.** Waiting a round after a pause, the finder's idea, was not built. Nobody dials a rank that is suspended, so there may be
nothing to read on waking.

**Cost.** A rank that was left behind learns so 0.2 s later. Without a council, `close` waits for `recover` if a restart that no survivor
saw is on record on another machine.
