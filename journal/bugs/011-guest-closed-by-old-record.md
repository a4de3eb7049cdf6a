# After rolling restarts a guest was `Closed` for good, in a healthy job

Rank: 1. Status: fixed. Tests: `cases.guests.guest_closed_for_good_by_old_record`.

**Found** by a model testing the clients.

**Cause.** The guest judged by a copy of the job's record that an earlier search had left. Once all the ranks in it had been restarted, their ports were vacant.

**Fix.** Clearing the copy would still let a pause come between the read and the verdict. So the background task makes the whole proof: it reads the record,
finds every listed port vacant, and reads the same record again. That stays true however late the guest looks. A record lists only some ranks of a large job, so
there it must also stay unchanged for 10 s, in which survivors would write another.

**Test.** The case fails on e3f1ec6 and passes now.

**Cost.** A guest of a killed job of 64 ranks or more on one machine hears `Closed` 10 s later, and `Unavailable` until then.
