# A guest that claims a task and then closes keeps it for the whole lease

Rank: 2. Status: fixed. Tests: `cases.coordination.closed_guest_keeps_its_task`, `cases.checkpoints.some_way_out_hides_a_failure`.

**Found by** a model testing endings and series, at 1a94ae0c.

**How it showed.** Promise: ensemble.h and docs/ensembles.md; ensemble.h ("A guest's tasks are taken over only after their lease, or its close").
With --control the owner that closes is a rank.

**Cause,** at 1a94ae0c, confirmed by the fix: Crew::has_stopped in src/recipes/crew.cpp is never true of a guest, so Takeovers::judge waits for the lease. A guest's close (SessionClient::give_up_seat) only tells its gateway not to count a crash, and gives no task back.

**Fix.** A guest remembers its claims (`HeldClaims`), and at every end sets their leases to 0. The ledger's format is unchanged. If the job does not answer, they keep their leases, as after a crash. See [One verdict](../one-verdict-for-every-end.md).

**Test.** The case exits with 1 at 1a94ae0c. With the fix it exits with 0, with and without `--control`.

**Cost.** A guest's claim and finish each update a local map. Its end takes a read and a write for each page with an unfinished claim, and up to 30 s in an outage.
