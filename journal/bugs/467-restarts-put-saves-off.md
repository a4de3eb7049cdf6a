# Restarts of rank 0 put the periodic saves off

Rank: 1. Status: fixed. Tests: `cases.snapshots.restarts_put_periodic_saves_off`.

**Found by** reading the code, and then reproduced.

**How it showed.** A job that was to save every 6 s saved nothing while rank 0 was restarted every 4 s.

**Cause.** Each process began its period anew, and rank 0 was down too briefly for another to take over.

**Fix.** A restart's first save is due at once, as is that of any rank which takes over late.

**Cost.** One more snapshot when the saver is restarted.
