# Drains that started together all passed the check, and closed the job

Rank: 1. Status: fixed. Tests: `cases.leaving.concurrent_drains`, `sim.Drain.ThoseThatRaceLeaveEveryRangeItsCopies`, `membership.View.GrantsDrainsOnlyWhileEveryRangeCanHaveAllItsCopies`.

**Found by** a model testing membership.

**How it showed.** `drain` was started for all eight nodes at once. Each said that its node could be switched off, and the store was gone.

**Cause.** The command checked the limit on the view that it had fetched, and then had each rank call `leave`, which the council always
grants.

**Fix.** A drain is a request to the council that names processes. The view grants it whole or not at all, by `View::can_spare`, one drain
after another. The command only asks and watches, and fails if the job closes. A request lapses when any rank's standing changes, so a late
copy of a refused one cannot be granted after all. The same change fixes bugs 32, 48, 50, 51 and 52. The case failed before and passes now.

**What was tried.** Marking each rank's own leave as the operator's, the finder's idea, could grant half of a node, and still could not
reach a paused rank.
