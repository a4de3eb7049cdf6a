# Puts of blocks wait for over 30 s at a weak machine that is not suspended

Rank: 2. Status: open. Tests: `cases.overload.blocks_queue_at_weak_machine`.

**Found** in [the whole job](../where-the-time-goes.md#the-table-of-the-whole-job), where a put waited 222 s before any fault, and 19 of the 20 longest had their primary on one machine.
On 1,024 ranks, blocks waited over 30 s in five of six runs, and never with 40235624, so it may be a regression. A model testing the system's limits then showed it on four cores.

**How it shows.** One machine of four keeps 40% of its time. Puts from the sound machines wait 41 to 58 s, against 8 to 25 s in the control, and goodput halves. Nobody is suspended.

**Promise.** Every key is writable within 30 s, and here no node is even dead.

**Cause** (read). Only the view's primary serves a range's blocks, and it codes all that are under 4 MB. Nothing moves a primary off a machine that is too fast to be called slow.
A writer waits for its put, so the writers collect there. A benched primary serves no block at all (`Range::is_too_early`), and can be benched again as soon as it leads.

**What failed.** [Suspending such machines](../stolen-time.md) did harm. A build without takeovers by deputies left the queue as long: 46, 56 and 59 s, against 50, 51 and 57 s.

**To try.** A weak node leads no range and gets no new fragments, but keeps its copies.

**Written, and not run:** the patch `relieved-ranks`. [Its entry](../weak-ranks.md) has the design.
