# If the node that led an emergency save died, no other saved

Rank: 1. Status: fixed. Tests: `cases.hosts.savers_host_takes_the_save_along`.

**Found by** a model reading the launcher.

**How it showed.** Only by reading, as f119590d saves from the script's host there. The case powers off whichever host has announced the save.

**Cause.** One process won a flag, and nobody watched it.

**Fix.** Savers take numbered turns, and touch a flag as they work. After 3 s and five looks without that, another node takes the next turn ([the decision](../save-at-every-end.md)).
