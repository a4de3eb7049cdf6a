# A guest that claims a task and then closes keeps it for the whole lease

Rank: 2. Status: open. Tests: `cases.coordination.closed_guest_keeps_its_task`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** Promise: ensemble.h and docs/ensembles.md; ensemble.h ("A guest's tasks are taken over only after their lease, or its close").
With --control the owner that closes is a rank.

**Cause** (read): Crew::has_stopped in src/recipes/crew.cpp is never true of a guest, so Takeovers::judge waits for the lease. A guest's close (SessionClient::give_up_seat) only tells its gateway not to count a crash, and gives no task back.
