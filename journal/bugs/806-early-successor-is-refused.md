# Without `resume`, a start after a `Conflict` gets a second one, if a successor looked before the survivor was refused

Rank: 3. Status: fixed. Tests: `cases.checkpoints.put_without_resume_mixes_two_starts`. Its other tests went with [inferred lives](../checkpoint-lives.md).

**Found by** a model that tried to break the fix of [bug 688](688-woken-writer-drops-a-step.md), which caused it.

**How it showed.** A writer put a step and was killed, and its successor called `latest`. A survivor that calls `latest` after each put then put that step, got `Conflict` and started again. After a barrier both put, the successor got `Conflict`, and the step was not saved.
In 432 seeded restarts of such writers, 18 needed one more start than before that fix, and 2 one fewer. None mixed a step or stayed stuck.

**Cause.** That fix outdates every ticket taken before a discarded put that followed a look. Here that put is the refused one itself, so its writer is told and the successor's ticket could have stayed.

**Not fixed.** Sparing the tickets when the only such put is the refused handle's own was tried. It passes the case, and 1% fewer restarts of writers that poll are refused. But in 80,000 random orders with no barrier, 4,487 mixed a step where 4,466 had, as a spared successor can join the next life.
Sparing them only if a writer is dead still mixed one more. Both were dropped. The fix of bug 688 stays, as a step dropped in silence is worse than one more start.
`resume` avoids the bug, and so does calling `latest` after the survivor's `Conflict`. The manual lists the doubt.

**Closed** by deleting inferred lives: with several parts, a put before `resume` is refused.
