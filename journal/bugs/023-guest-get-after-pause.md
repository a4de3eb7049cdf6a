# A guest that was paused in a large get gave up, with most of `retry_for` left

Rank: 3. Status: fixed. Tests: `cases.guests.guest_get_gives_up_after_pause`.

**Found** by a model checking recorded histories.

**Cause.** Any transfer of an answer that ended without a value ended the call.

**Fix.** The guest tells the gateway to let go of the value, and asks again. It does so for a lost transfer also without `retry_for`, if there is time.

**Test.** The case fails on e3f1ec6 and passes now.
