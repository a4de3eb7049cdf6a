# One abandoned `resume_all` with a wrong number of parts blocked all later ones

Rank: 2. Status: fixed. Tests: `cases.checkpoints.abandoned_resume_all_refuses_other_parts`.

**Found by** a model testing checkpoints.

**How it showed.** Every rank got `InvalidArgument` for the right number, also after the culprit had been restarted.

**Cause.** A caller with another number was refused before it arrived at the barrier. So that never opened, and no new life began.

**Fix.** Nothing shows whether the first caller still waits. So the newcomer begins a new life, and a rank that finds its awaited life replaced by one of other parts gets the error.

**Test.** The case fails at f119590d, and passes with the fix.

**Cost.** If ranks really disagree, those that came first get the error, within 5 s. Before, the later ones got it at once.
