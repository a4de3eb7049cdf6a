# A guest's long wait outlasted its timeout by up to 1.9 s

Rank: 3. Status: partly fixed. Tests: `cases.core.guest_wait_outlasts_timeout`, `cases.core.guest_wait_ends_after_its_timeout`, `cases.core.guest_wait_has_no_time_for_value`.

**Found by** a model that checked a record of calls against the promises. With ranks paused, a wait of 3 s ended `Unavailable` after up to 4.9 s.

**Cause.** The guest gave a wait of over 2 s its timeout, and then the whole deadline of a call.

**Fix.** It gives up 0.3 s after the timeout, which is how much later than its gateway it gives up on any call. The gateway's "not newer" needs some such time to arrive: with 16,000 waits
that ended together on two cores, the last took 0.08 s. The manual now names the 0.3 s.

**Limits.** Once the gateway has announced a large value, the wait keeps the old deadline. Otherwise it would end `Unavailable` in a calm job, as in [bug 113](113-wait-unavailable-in-a-calm-job.md).

**Test.** The first case fails before the fix. The second shows the 0.3 s that are left, which the manual once did not allow. The third fails if the value is given no more time.

**It caused** [bug 830](830-paused-guest-drops-answer.md) to show after a short pause.

**Cost.** If the gateway falls silent shortly before the timeout, the wait ends `Unavailable`, where the next gateway could say "not newer" up to 1.9 s late. Only a rank hears the "not yet" that would let it say so by itself.
