# A member was given up if its node was lost while the Slurm controller was down

Rank: 3. Status: fixed. Tests: `cases.launching.controller_outage_gives_member_up`.

**Found by** a model testing the operator's tools.

**How it showed.** Each `srun` that could not reach the controller counted as the member's failure, and the fourth ended it.

**Cause.** The member's wrapper returned `srun`'s code, whether or not a step had begun.

**Fix.** It waits for the controller before a restart. If `srun` fails and the controller does not answer then, it waits and starts the member again, uncounted.

**Cost.** A member's own failure during an outage is not counted either.
