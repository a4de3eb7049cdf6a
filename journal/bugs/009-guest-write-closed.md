# A guest's write ended `Closed`, though it had happened

Rank: 1. Status: fixed. Tests: `cases.guests.guest_write_closed_but_happened`.

**Found** by a model testing the clients. With `retry_for`, a guest settled its writes through a rank that had seen the job end. 22 of 40 ended `Closed` and
were in the last snapshot.

**Cause.** The rank's refusal of the settle was passed on as the write's own outcome.

**Fix.** `Guest::tries_again` sorts a settle's answers into those about the write and those about the settle. `Closed` is one of the latter, and the write ends
`Unknown`. A settle that is merely turned away is now asked again while there is time, where it used to end the write `Unknown` early.

**Test.** The case fails on e3f1ec6 and passes now.
