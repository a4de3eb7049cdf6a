# A guest's long wait outlasted its timeout by up to 1.9 s

Rank: 3. Status: fixed. Tests: `cases.guests.guest_wait_outlasts_timeout`, `cases.guests.guest_wait_ends_after_its_timeout`, `cases.guests.guest_wait_has_no_time_for_value`.

**Found by** a model that checked a record of calls against the promises. With ranks paused, a wait of 3 s ended `Unavailable` after up to 4.9 s.

**Cause.** Only the gateway knew whether the key had lately been "not newer", and said so at the timeout. So the guest gave a wait of over 2 s its timeout, and then the whole deadline of a call.

**Fix.** The gateway tells the guest, once, when its rank has heard a "not yet" that will still be recent at the timeout. The guest then ends the wait on time by the rule of a rank:
as a timeout if it has that word, and otherwise `Unavailable`. A large value that is on its way is given up too, as in [bug 113](113-wait-unavailable-in-a-calm-job.md).
Only a guest that was paused itself takes longer, to read what came meanwhile ([bug 830](830-paused-guest-drops-answer.md)).

**Test.** The first case fails with the 1.9 s, and the second with the 0.3 s of the first attempt. The third guards against `Unavailable` while a value is on its way.

**What failed.** The first attempt only cut the extra time to 0.3 s, and caused bug 830 to show after a short pause. In the second, a guest that woke within a millisecond of the timeout
reported a timeout with the values in its socket, which it had not polled yet. So waking gives it 0.2 s even without news.

**Cost.** One more small packet for a long wait that comes within about 3 s of its timeout. A value that takes longer to fetch than the wait has left is no longer returned by that wait.
