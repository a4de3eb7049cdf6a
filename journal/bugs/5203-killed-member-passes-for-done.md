# A hung member that was given up passed for done after the store resumed

Rank: 1. Status: fixed. Tests: `cases.members.killed_member_passes_for_done_after_resume`.

**Found by** a model testing `launch` as a lab would use it.

**How it showed.** A hung member was given up and killed. The store then died and resumed, which restarts all members. That one was called done without running, and the job exited with 0.

**Cause.** The process that kills attempt N posted its exit code, 0, under the number N + 1. The restart got that number too.

**Fix.** The killer's code has a number that no attempt can have (`killer_of`). Members that were ended for waiting in vain had the same killer.
