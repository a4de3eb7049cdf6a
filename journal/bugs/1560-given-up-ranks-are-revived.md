# One rank's failure started again all the others, though each had been given up

Rank: 3. Status: fixed. Tests: `cases.respawning.last_rank_revives_those_given_up`, `cases.respawning.crashing_job_with_leaver_restarts_for_ever`.

**Found by** the second of those cases, which failed once in CI's pool, and then in 1 of 24 runs on a busy machine.

**How it showed.** Five of six ranks crashed in every life, and were given up at their fourth failure. The sixth was then restarted, and they all got a fifth life.

**Cause.** A dead store resumes only with all its ranks, so the launchers start again those that have ended ([bug 623](623-early-leaver-blocks-resume.md)). They did not ask why those had ended.

**Fix.** If most ranks have been given up, none is revived, and the store is marked as lost. A rank that is waiting in `open` fails at its timeout, and is not restarted. Ranks that were killed from outside do not count.

**Rejected.** Never reviving a rank that was given up. One bad rank would then keep a whole job from resuming, hours later.
