# A life that resumed from an outdated step, and died in its first, costs the next life a `Conflict`

Rank: 3. Status: open. Tests: `cases.ensemble.abandoned_life_refuses_the_next`.

**Found by** `holdfast sim ensemble`, with seed 51 of the first 240. That seed still fails.

**How it showed.** An old life finished a step after its successor had looked. The successor put some parts and died. The third life followed the
manual, began with a part that the second had left, and was told that its processes had resumed from different steps. Nothing is mixed or lost.

**Cause.** The fix of [bug 88](088-members-resume-apart.md). The newcomer cannot be told from a slow starter of the second life.

**What was tried.** Taking it for a restart. In a program with no barrier that discarded acknowledged parts in silence, which is [bug 84](084-suspension-taken-for-restart.md).

**What is left to try.** Take it for a restart if there are silent tickets for all its fellows since the second life's last first put, which no slow starter has.
