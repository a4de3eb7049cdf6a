# At a gateway with 930 guests, a ticket is void after 100 more writing guests, not about 1,000

Rank: 3. Status: fixed. Tests: `cases.guests.busy_gateway_voids_guests_ticket`.

**Found by** a model testing the languages and recipes, at 1a94ae0c.

**How it showed.** 930 guests have each written once, and stay attached. Another's `add` ends `Unknown` during a pause, and it goes on with other writes. 100 short-lived guests then count on the same key. `settle` now says `InvalidArgument`, so the program can never learn whether its add happened.
Promise: holdfast.h and holdfast_settle in holdfast.h (a guest's ticket lasts until its rank has served about 1,000 more writing guests), with docs/startup.md (a rank serves 1,000 guests).
With --control the 930 guests close after their write.

**Cause** (read; the control shows that the attached guests decide): GuestWriteIds::issue in src/guest/guest_write_ids.h passes over the slots that are taken, so a freed slot is lent again after only as many grants as there are free slots. The next write under it releases the earlier results.

**Fix.** A name that is given back rests for 1,000 grants, and the gateway takes a new one if none has rested so long. Names are now spaced by the job's size, which leaves each rank 2,000 for each of four restarts. Only jobs of over 500,000 ranks have fewer.

**Test.** The case was expected to fail until the fix, and passes with it, also with `--control`.

**Cost.** A range may keep results under 2,000 names of a gateway, if that has 1,000 guests at once.
