# `settle` took another job's ticket for one of its own

Rank: 3. Status: fixed. Tests: `cases.calls.ticket_of_another_store_is_settled`.

A model testing the core ran one program in two jobs. Rank 0 of each got the same ticket, and each settled the other's with the outcome of its own write, where the manual promises `InvalidArgument`. The last release does so too.

**Cause.** A rank's tickets began at a number made of its rank and incarnation, which another job has too. So has its own 32nd restart.

**Fix.** They begin at a random number of 62 bits, as those of guests and of writes given up for memory already did. It costs nothing.
