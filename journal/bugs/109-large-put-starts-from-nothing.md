# A large put started from nothing at each try, so a poor path never delivered it

Rank: 2. Status: fixed. Tests: `cases.overload.large_put_restarts`, `sim.Transfer.ARepeatedPutGoesOnFromThePiecesThatHaveArrived`.

It was a known limit, and a model testing stress wrote the script: 8 MiB over 20 Mbit/s, repeated by the program, or with `retry_for` over a link that keeps failing. Only gets kept their pieces.

**Fix.** A receiver keeps the pieces of any block that was under way for 0.4 s, for 30 s and up to 16 MiB in all or one value, and finds them by the value's size and 64-bit hash. It checks that hash at the end. If there are too many, those that have got furthest stay.

| Option | Why not |
|---|---|
| Find them by the 32-bit checksum | Two values of one size collide too easily, and the old one would be stored |
| Offer the value again under its old name | Its last piece could complete the earlier write, which has been reported as `Unavailable` |
| The origin keeps the failed value, and compares | 64 MiB more on every writer |

That did not pass the script: 19 tries sent only 10 MiB, as the caller's window pauses for up to 10 s after two late blocks. A put of the same value as the last late one now skips the pause, if it is the only block in flight.
The simulated test fails on the old code, and has a first value that differs in one bit.

**Cost.** That memory on a holder for 30 s after a slow block has failed, and eight bytes in each offer.
