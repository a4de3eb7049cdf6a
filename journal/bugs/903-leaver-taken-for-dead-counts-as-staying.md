# A rank that left while it was taken for dead could count as staying, and a later `leave` hung

Rank: 3. Status: fixed. Tests: `cases.leaving.leaver_taken_for_dead_strands_later_leavers`, `membership.Close.ALeaverThatIsTakenForDeadStaysUntilItsDepartureIsConfirmed`.

**Found by** a model testing the core, in a recorded run.

**How it showed.** A domain's ranks called `leave` during 1 s of rejected connections. Later others left until one domain stayed, and the last of those waited "for ranks to return, or for room".

**Cause.** A leaver goes when a view lists it for nothing and declares it dead. One whose connections had been refused met that in the view that granted its first step, and its
petition for the second could be lost as it stopped. The floor counts on every rank whose departure is not confirmed.

**Fix.** No rank goes before it has seen its departure confirmed.

**Test.** Both fail before the fix.

**Cost.** Such a `leave` waits for one more view.
