# Guests threw each other out of a rank, and their writes ended `Unknown` in a calm job

Rank: 3. Status: fixed. Tests: `cases.guests.guests_evict_each_other`.

**Found** by a model testing the clients, with 128 guests on one node under `ulimit -n 1024`, which gives a rank 49 places. e3f1ec6 has it too.

**Cause.** A newcomer took the place of the guest that had been silent for longest, however short that was.

**Fix.** A guest is dropped at once only after 2 s of silence. Otherwise it is asked to move, and does so when none of its writes is under way. Until then there are as many spare places as places.
If those run out, newcomers try another rank, and a guest that was asked 2 s ago is dropped.

**Not chosen.** Only turning newcomers away would shut them out for good, and commands too, once waiting guests have filled every rank.

**Test.** 57 of 25,600 puts failed before the fix, and none after.

**Cost.** One new packet. Guests can briefly take an eighth of a rank's sockets, not a sixteenth.
